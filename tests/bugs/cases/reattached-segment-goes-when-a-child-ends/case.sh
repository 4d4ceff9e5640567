# Class: wrong-answer
# Needs: plain use
# Promise: `sysv`, `as-linux`. compatibility: "The memory stays mapped until the segment is removed, as it does after `munmap`"
# Happens: a program unmaps a segment, attaches it again, marks it for removal and forks a worker. When the worker lets go, the parent loses the
#   segment that it has attached. It reads 0 from its next mapping, with status 0, or gets SIGSEGV. Not a regression: the binary before 4227af23 fails too.
# Cause: `munmap` puts the span in `abandoned` (tasks/src/separate.rs:157), and `shmat` does not take it out. `kept` (tasks/src/segments.rs:138) omits a removed
#   segment even while the job has it attached, so `take_abandoned` gives it up. Read, and it fits the control. Two attachments and one `munmap` do the same.
# Fix: keep a segment while the job's count is above 0, or clear its span from `abandoned` at Attach.
# Control: it lets go by `shmdt`.
# Repeats: 6 of 6 runs; the control 0 of 3
build job
how=munmap; [ -z "${CONTROL:-}" ] || how=shmdt
[ "$("$dir/job" $how)" = 3 ] || unsure "it fails on Linux"
said=$(timeout --foreground 60 "$ts" run --nodes 2 -- "$dir/job" $how); status=$?
case $status:$said in
  0:3) holds "the segment stayed" ;;
  0:* | 139:) bug "status $status and '$said', and natively 3" ;;
esac
unsure "status $status"
