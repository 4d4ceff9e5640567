# Class: wrong answer
# Promise: docs/files-and-failures.md: names that the job touched return.
# Shows: a FIFO has two names from before the job, which removes one after its checkpoint. After a rollback they are two FIFOs. So with sockets and symbolic links.
. "$here/steps.sh"
mkfifo a; ln a b
change_and_go_back missing
[ a -ef b ] && holds "they are one again"
bug "they are two FIFOs now"
