# Class: wrong answer
# Promise: as on Linux, where a page of a private mapping shows the file until the program stores to that page
# Shows: a futex wait on such a page, or a requeue from it, stores nothing. Yet the page then misses a write to its file. The status is 0.
# Control: the futex calls are left out.
build job
[ "$("$dir/job" ${CONTROL:-})" = nnn ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:-})
[ "$?:$found" = 0:nnn ] && holds "the pages followed their file"
bug "it read '$found', for 'nnn'"
