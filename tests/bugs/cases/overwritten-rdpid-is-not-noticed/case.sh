# Class: wrong answer
# Promise: as on Linux, where a thread that is pinned to a CPU finds that it is there
# Shows: `generated-rdpid-names-another-core`, where the code is in writable memory, and is overwritten once it has run.
# Control: that case.
here=$here/../generated-rdpid-names-another-core ways=overwrite
. "$here/case.sh"
