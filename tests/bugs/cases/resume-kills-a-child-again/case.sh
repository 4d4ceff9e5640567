# Class: lost-job
# Needs: an ordinary fault
# Promise: resume; only-time. docs/files-and-failures.md: a new launcher repeats no signal that asks a process to end.
# Happens: A regression. A job's processes are killed one by one, a forked child's before the launcher. 0.2.0 resumes and finishes. Now
#   every resume kills the child again, so the program fails each time. One that does not check its child would give a wrong answer.
# Cause: `log_signal` in crates/origin/src/process/outside.rs leaves out HUP, INT, QUIT and TERM, but not KILL. `logged_signals` holds back
#   a fatal signal only if it was the program's own (`child.is_none()`). Confirmed by the control.
# Fix: Never log SIGKILL, nor any signal that kills by its default action.
# Control: Only the launcher is killed.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
build guest
cd "$dir" || unsure "no directory"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/guest" >out 2> >(tee err >&2) &
job=$!
within 30 grep -q '^child' err || unsure "the program did not get going"
child=$(sed -n 's/^child //p' err)
[ "$(ps -o sid= -p "$child")" = "$(ps -o sid= -p $job)" ] || unsure "the child has no process"
checkpoint || unsure "no checkpoint"
[ -n "${CONTROL:-}" ] || kill -9 "$child"
sleep .2
kill -9 $job
wait $job
touch go
statuses=
for _ in 1 2 3; do
  timeout 30 "$ts" resume "$dir/job" >>out
  status=$? statuses="$statuses $status"
  [ "$status:$(cat out)" = 0:done ] && holds "it finished:$statuses"
done
[ "$statuses" = " 3 3 3" ] || unsure "it failed in another way:$statuses"
bug "each of three resumes has killed the child again"
