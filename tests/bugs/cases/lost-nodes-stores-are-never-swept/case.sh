# Class: broken promise
# Promise: docs/promises.md, `DiskUseIsBounded`.
# Shows: A node whose store is in the job's directory is lost, and the job commits without it. The old checkpoint in its store must go, or the directory grows with each loss.
# Limit: 120
here=$here/../disks-of-the-advised-size-hold-no-checkpoint build load
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/load" 16 2>"$dir/err" &
within 40 grep -q loaded "$dir/err" && checkpoint || unsure "no checkpoint"
segments() { find "$dir/job/node-0" -name '0-*' | grep .; }
segments || unsure "node 0 has saved nothing"
kill -9 "$(status "s['nodes'][0]['pids'][0]")"
within 40 grep -q "going on" "$dir/err" && checkpoint || unsure "the job did not go on"
! segments || bug "the lost node's store still has the old checkpoint"
holds "the lost node's store is empty"
