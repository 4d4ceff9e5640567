# Class: lost data
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused half way through a `write`, and then another thread closes that descriptor. The call returns a short count.
#   Control: with no adoption (part of this case) all of it is written.
# Cause: the first call held the file. The one for the rest (`sys/src/frozen/rest.rs`) has only the number.
# Seen: since the fix of `failed-adoption-makes-write-deaf-to-signal`, which has the thread wait in `poll` first.
# Tried: most refusals now come before the stop (`refused-adoption-disturbs-a-call`). For the others no fix is possible. The stop ends the call, and
#   with it the kernel's hold on the file, and another thread may close the number before any new call begins. Only a spare descriptor could bridge that.
#   A child would inherit it, and a cancellation or a `siglongjmp` would leave it open, so that the reader would wait for the end for ever.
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
