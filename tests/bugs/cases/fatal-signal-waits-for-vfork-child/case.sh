# Class: hang
# Promise: as on Linux, where a fatal signal ends a process that is waiting in `vfork`
# Shows: a program's only thread is in `vfork`, whose child is blocked. Its alarm goes off, and the job never ends.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 60
build job
timeout -s KILL 10 "$dir/job"
[ $? = 142 ] || unsure "it fails natively"
timeout -s KILL 15 "$ts" run --nodes 1 -- "$dir/job"
status=$?
[ $status = 142 ] && holds "the signal ended it"
bug "status $status, for 142"
