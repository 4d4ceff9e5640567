# Class: wrong answer
# Promise: docs/files-and-failures.md: names that the job touched return.
# Shows: another process serves the FIFO b. After its checkpoint the job links that over the FIFO a. After a rollback a has the served one, and b a new one.
#   It came with the fix of `rollback-keeps-a-later-link-of-a-fifo`.
here=$here/../rollback-parts-older-links-of-a-fifo
. "$here/steps.sh"
mkfifo a b; exec 5<>b
change_and_go_back b 5>&-
[ b -ef /proc/$$/fd/5 ] && holds "b is still the one that is served"
bug "b is another FIFO now"
