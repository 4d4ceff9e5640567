# Class: lost data
# Promise: docs/adopting.md: "It goes on even if `tessellate adopt` is killed"
# Shows: `adopt` is killed just after it has stopped a thread in a large write, which then returns a short count. Or it is killed
#   while a thread that was in `pause` makes a call for it, and a signal has just come. The handler runs, and `pause` goes on waiting.
# Cause: the kernel ends the write as the thread stops, and only a live tracer can mend that. The way back from a borrowed call
#   unblocks signals before it makes the interrupted call again.
# Tried: no fix is possible for the write. Only a stopped thread's registers can be set, and the stop itself ends the write. A tracer
#   that is killed between those two steps is detached at once, and no second tracer can be attached meanwhile to take its place.
#   `pause` alone could go back through `sigsuspend`, but `read` and most others have no form that unblocks signals as it begins to wait, and
#   `sigreturn` makes no call again. That was weighed and not written: it takes both a kill and a signal within one borrowed call.
# Limit: 120
needs strace; build job; harm=
adopt() { strace -f -o log -e trace=ptrace -e "inject=ptrace:$1" "$ts" adopt $pid -n 2 --job-dir "$dir/job.d"; }
# The reader must not be its child, or it would be refused without a stop.
mkfifo pipe; { within 60 test -e go; cat >/dev/null; } <pipe &
"$dir/job" >pipe & pid=$!
within 20 grep -q '^1 ' /proc/$pid/syscall || unsure "it does not wait in write"
# The third request reads the registers of the thread that has stopped.
adopt signal=KILL:when=3; touch go
ends 20 $pid && [ $status = 0 ] || harm+="a write was cut short; "

"$dir/job" pause & pid=$!
sleep .5
# The thirteenth comes in the first borrowed call.
adopt delay_enter=20000000:when=13 &
within 20 grep -q 'SigBlk:.ffff' /proc/$pid/status || unsure "it made no call"
kill -WINCH $pid; kill -9 $(awk '/^TracerPid/ { print $2 }' /proc/$pid/status)
ends 30 $pid || harm+="pause missed its signal; "
[ -z "$harm" ] || bug "$harm"
holds "both calls ended as they would have"
