# Class: hang
# Promise: as on Linux, where a process ends although its child of `vfork` has yet to start a program
# Shows: a program has a forked child, and exits while a thread is in `posix_spawn`, whose child waits to open a named pipe. The job never ends.
# Seen: at a41f385. Control: the native run, which is checked first, and 13fc655.
# Limit: 120
build job
timeout 20 "$dir/job"
[ $? = 7 ] || unsure "it fails natively"
: >pipe
timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job"
status=$?
[ $status = 7 ] && holds "it ended"
bug "the status is $status, for 7"
