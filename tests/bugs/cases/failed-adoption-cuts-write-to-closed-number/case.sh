# Class: lost data
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused half way through a `write`, and then another thread closes that descriptor. The call returns a short count.
#   Control: with no adoption (part of this case) all of it is written.
# Cause: the first call held the file. The one for the rest (`sys/src/frozen/rest.rs`) has only the number.
# Seen: since the fix of `failed-adoption-makes-write-deaf-to-signal`, which has the thread wait in `poll` first.
# Tried: only on paper. A spare descriptor would hold the file, but the program would see it, and its children would inherit it.
# Limit: 90
build job
start() { "$dir/job" >out & pid=$!; within 20 grep -q '^1 .* 0x100000 ' /proc/$pid/syscall || unsure "it does not wait in write"; }
start; touch go; ends 20 $pid && [ $status = 0 ] || unsure "the control failed"; rm go
start
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
touch go
ends 20 $pid || unsure "it did not end"
[ $status = 0 ] && holds "all of it was written"
bug "$(cat out)"
