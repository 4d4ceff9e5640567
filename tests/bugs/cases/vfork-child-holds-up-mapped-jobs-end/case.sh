# Class: hang
# Promise: as on Linux, where a process ends although its child of `vfork` has yet to start a program
# Shows: a program has a file mapped for writing, and exits while a thread is in `posix_spawn`, whose child waits to open a named pipe. The job never ends.
# Seen: at 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
timeout 20 "$dir/job"
[ "$?:$(cat data)" = 7:s ] || unsure "it fails natively"
: >pipe
timeout -s KILL 40 "$ts" run --nodes 2 -- "$dir/job"
found="$?:$(cat data)"
[ "$found" = 7:s ] && holds "it ended, and its store is in the file"
bug "the status and the file are '$found', for '7:s'"
