# Class: wrong answer
# Promise: docs/promises.md: a program gives its native answer
# Shows: `populated-private-mapping-is-no-copy`, where `mlockall(MCL_FUTURE)` is what has Linux copy the pages.
# Control: that case.
here=$here/../populated-private-mapping-is-no-copy ways=MCL_FUTURE
. "$here/case.sh"
