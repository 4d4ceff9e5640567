# Class: hang
# Promise: as on Linux, where a program's end does not wait for its children
# Shows: the program ends, and leaves a forked child that computes for ever. The job says that it waits, and does not end.
# Seen: at 455349fc.
# Limit: 60
timeout 25 "$ts" run -n 1 -- bash -c 'while :; do :; done & exit 3'; status=$?
[ $status = 3 ] && holds "the job ended"
bug "status $status"
