# Class: lost-job
# Needs: plain use
# Promise: resume; docs/launching.md: a failed program keeps its checkpoint, and `resume` tries again from there.
# Happens: A regression. A program handles SIGUSR1, a scheduler's usual warning, by exiting with 3. The job says to resume it. With 0.2.0
#   that finishes. Now every resume is given the old signal again, and exits with 3 at once. Nothing says why. Only `remove` is left.
# Cause: crates/origin/src/process/outside.rs (`log_signal`, `logged_signals`) passes to each later launcher all but HUP, INT, QUIT, TERM and
#   stops. "One that has killed the program must not do so again" covers only those with no handler. Confirmed by the control.
#   Handlers for XCPU, ALRM or ABRT that print a trace and raise the signal again should do the same.
# Fix: When the program has failed, drop the logged signals, durably, before telling the user to resume.
# Control: The launcher is killed instead.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
build guest
cd "$dir" || unsure "no directory"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/guest" >out 2> >(tee err >&2) &
job=$!
within 30 grep -qx begun err || unsure "the program did not get going"
checkpoint || unsure "no checkpoint"
if [ -n "${CONTROL:-}" ]; then kill -9 $job; else kill -USR1 $job; fi
ends 30 $job && [ "$status" != 0 ] || unsure "it was not ended"
statuses=$status
for _ in 1 2 3; do
  timeout 30 "$ts" resume "$dir/job" >>out
  status=$? statuses="$statuses $status"
  [ "$status:$(cat out)" = 0:done ] && holds "it finished: $statuses"
done
[ "$statuses" = "3 3 3 3" ] || unsure "it failed in another way: $statuses"
bug "one signal has ended the program four times"
