# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `slight-faults` and `as-linux`: a pause of 2 s costs only time.
# Happens: The program sets an alarm of 1 s and sleeps for 1.5 s. The launcher is paused for 2 s. Natively the handler has always run when the sleep
#   returns, however the process is paused. Here the sleep runs out and the program goes on without it. With no fault, a sleep that is 0.2 ms longer
#   overtakes the alarm about once in a hundred.
# Cause: Sleeps end on the node (crates/linux/src/time/clock.rs, clock_nanosleep), and timers at the origin. Only `sigprocmask` looks at `timer_due`,
#   and that is not set for an absolute timer. Only read; the control fits.
# Fix: When a sleep or time-out ends past `timer_due`, ask the origin before it returns.
# Control: The pause.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
"$ts" run --nodes 2 -- "$dir/job" >out &
job=$!
within 30 test -d set || unsure "the job did not start"
sleep .2
[ -n "${CONTROL:-}" ] || { kill -STOP $job; sleep 2; kill -CONT $job; }
ends 30 $job || unsure "the job did not end"
[ "$status" = 0 ] || unsure "status $status"
[ "$(cat out)" = rang ] || bug "a sleep of 1.5 s ended before an alarm of 1 s"
holds "the alarm came first"
