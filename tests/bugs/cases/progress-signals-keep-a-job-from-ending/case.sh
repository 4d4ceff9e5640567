# Class: lost-job
# Needs: an ordinary fault
# Promise: finishes: a job survives any one failure. halt: the job goes on once the cause is mended.
# Happens: A regression. A program with a time limit prints its progress on SIGUSR1, and is sent three, a second apart. A node is paused
#   and given up. By then the limit has passed, so the program ends. 0.2.0 gives 0. Now the job halts, and so does every `resume`, also with
#   --reset-connections. The first halt is documented. But nothing can "let it end only after that", so the job can never finish.
# Cause: crates/tasks/src/outside.rs:135 halts over a repeat that only waits for its gap, of up to 0.5 s each
#   (crates/launcher/src/signal_log.rs). Each new launcher reads them from the undo log, with the same gaps. Confirmed by the message.
# Fix: Give a repeat that was `Ready` as soon as the one before it has been taken, and give the user a way to go on without them.
# Control: No signals.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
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
statuses=$status
for option in "" "" --reset-connections; do
  [ "$status" = 0 ] && break
  timeout 30 "$ts" resume $option "$dir/job" >>out 2> >(tee err >&2)
  status=$? statuses="$statuses $status"
done
[ "$status:$(cat out)" = 0:done ] && holds "it finished: $statuses"
within 2 grep -q 'given signal' err || unsure "it failed in another way: $statuses"
bug "the job halted, and so does every resume: $statuses"
