# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program is adopted inside a message of a `recvmmsg` with MSG_WAITALL, which returns that message short. By reading, a `sendmmsg` that had over
#   256 messages to go returns a short count after a failed adoption. Each count is true, and a program that looks at it loses nothing.
# Cause: `adopt/src/transfers.rs` makes one call for the rest, on copies of the messages that lie on the thread's stack.
# Tried: the other transfers are mended so. Here the later messages' addresses, flags and control data would have to be copied back, and the planted code has little room left.
# Limit: 90
build job
touch go; "$dir/job" || unsure "the control failed"; rm go
"$dir/job" >out & pid=$!
within 20 grep -q '^299 ' /proc/$pid/syscall || unsure "it does not wait in recvmmsg"
"$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
touch go
ends 30 $pid || unsure "it did not end"
[ $status = 0 ] && holds "the message was whole"
bug "$(cat out)"
