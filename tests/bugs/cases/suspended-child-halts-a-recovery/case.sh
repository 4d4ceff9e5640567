# Class: lost-job
# Needs: an ordinary fault
# Promise: finishes: the loss of any one machine ends in a finished job.
# Happens: A regression. A program has forked a child since its checkpoint. Its group gets SIGTSTP and SIGCONT, as from Ctrl-Z and `bg`.
#   Later a node is lost. 0.2.0 finishes. Now the job halts: "a child ... has had signal 20 from outside, which cannot be repeated".
# Cause: crates/origin/src/process/outside.rs:77 halts over any signal for a child that the checkpoint lacks, unless it was ignored.
#   That takes in a stop by default action, which a later SIGCONT has undone. Confirmed by the message.
# Fix: Have SIGCONT drop the log's earlier stops that had no handler.
# Control: No suspension.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
build guest
cd "$dir" || unsure "no directory"
exec 3> >(tee err >&2)
set -m
"$ts" run -n 3 --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/guest" >out 2>&3 3>&- &
job=$!
set +m
within 30 grep -qx before err || unsure "the program did not get going"
checkpoint || unsure "no checkpoint"
touch before
within 30 grep -qx after err || unsure "no child"
sleep 2
[ -n "${CONTROL:-}" ] || { kill -TSTP -- -$job; sleep 1; kill -CONT -- -$job; }
sleep 2
kill -9 "$(worker 2)"
sleep 3
touch after
ends 40 $job || bug "it hangs"
[ "$status:$(cat out)" = 0:7 ] && holds "it finished"
grep -q 'from outside' err || unsure "it failed in another way: $status"
bug "the loss of a node halted the job"
