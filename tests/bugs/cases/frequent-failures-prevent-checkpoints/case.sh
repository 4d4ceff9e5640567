# Class: lost job
# Promise: docs/promises.md, `Finishes`: "The loss of any one machine ends in a finished job"
# Shows: a worker is killed after each 17 s of work, and the interval is 40 s. A checkpoint that is overdue should be taken in the next epoch. With the first
#   fix of recovery-limit-is-reset-by-an-empty-checkpoint each epoch waited for half an interval, so there was never one, and the job would halt after 30 failures.
# Seen: 1 of 1 with that fix. It holds at 13fc655.
# Limit: 200
needs python3
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 40s -- sleep 1000 2> >(cat >"$dir/err") &
for epoch in 0 1 2 3 4; do
  within 30 eval '[ "$(status "s[\"state\"], s[\"epoch\"] >= $epoch")" = "running True" ]' || unsure "epoch $epoch did not start"
  victim=$(worker $((epoch % 3)))
  sleep 17
  kill -9 "$victim"
  within 30 eval '[ "$(grep -c "lost node" "$dir/err")" -gt $epoch ]' || unsure "the loss was not noticed"
  grep "going on from checkpoint" "$dir/err" && holds "a checkpoint was taken between two failures"
done
cat "$dir/err"
bug "there has been no checkpoint in five epochs, which is over two intervals"
