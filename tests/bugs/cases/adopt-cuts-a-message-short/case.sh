# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program enters a `recvmmsg` with MSG_WAITALL just as it is adopted, and gets a message short. By reading, a `sendmmsg` that had over 256 messages to go
#   returns a short count after a failed adoption. So does a `copy_file_range` within one file. Each count is true, and a program that looks at it loses nothing.
# Cause: `adopt/src/transfers.rs` makes one call for the rest, on copies of the messages that lie on the thread's stack.
# Tried: a program that waits in one of the first two is now refused without a stop (`adopt-stops-a-call-that-it-cannot-mend`). That leaves a call that begins
#   between the look and the stop, or is not waiting. The copy was mended, and that was undone (tests/bugs/cases/adopt-copies-a-file-into-itself-twice/fix.md).
#   To mend a message was not tried: the later ones' addresses, flags and control data would have to be copied back, and the planted code has little room left.
# Limit: 90
needs strace; build job
touch enter go; "$dir/job" || unsure "the control failed"; rm enter go
"$dir/job" >out & pid=$!
within 20 test -e ready.$pid || unsure "it did not start"
# The first request attaches, and the second stops the program.
strace -f -o log -e trace=ptrace -e inject=ptrace:signal=STOP:when=1 "$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
within 20 grep -qs 'stopped by SIGSTOP' log || unsure "adopt did not attach"
touch enter
within 20 grep -q '^299 ' /proc/$pid/syscall || unsure "it does not wait in recvmmsg"
kill -CONT $(awk '/^TracerPid/ { print $2 }' /proc/$pid/status)
within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
touch go
ends 30 $pid || unsure "it did not end"
[ $status = 0 ] && holds "the message was whole"
bug "$(cat out)"
