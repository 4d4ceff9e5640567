# Class: lost-job
# Promise: `finishes`: a job survives any one failure.
# Happens: A regression. A program with a time limit is sent three signals, and a node is then given up. By then the limit has passed, so the program ends
#   before they have been repeated. 0.2.0 gives 0. Now the job halts, and goes on only with --reset-connections.
# Cause: crates/tasks/src/outside.rs, check_nothing_owed, halts over a repeat that only waits for its gap.
# Control: No signals.
build guest
cd "$dir" || unsure "no directory"
"$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/guest" >out 2> >(tee err >&2) &
job=$!
within 30 grep -qx begun err || unsure "the program did not get going"
checkpoint || unsure "no checkpoint"
victim=$(worker 0)
for _ in 1 2 3; do [ -n "${CONTROL:-}" ] || kill -USR1 $job; sleep 1; done
kill -STOP "$victim"
ends 60 $job || unsure "it did not end"
[ "$status:$(cat out)" = 0:done ] && holds "it finished"
within 10 grep -q 'given signal' err || unsure "it failed in another way: $status"
bug "the job halted"
