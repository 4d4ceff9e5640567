# Class: broken-promise
# Needs: plain use
# Limit: 240
# Promise: drain-join, returns, warning: a job that can take checkpoints can drain a node, and takes one back
# Happens: REGRESSION against 4890b782. A program computes a batch, runs a command of 4 s, and repeats that. Its save outlasts a batch: slow links
#   stand for a large heap. `checkpoint` succeeds between any two commands. But `drain` commits six checkpoints in 30 s, holds the threads for none
#   of them, and fails with "a child process is running". 4890b782 drains the node in 6 s.
# Cause: launcher/src/epoch/rounds/take.rs `take` makes a new `Chase` at each try. Its first round lets the threads go on, so the second is `Delayed`,
#   and the next try is a first round again. Read, and the log's checkpoints fit.
# Fix: keep the `Chase` through the tries of one order, and hold the threads at the first cut after one was put off. `join`, a node's return and a
#   warned node's drain go the same way. A node that fails to return is also blamed, and rests for longer.
# Control: the program sleeps by itself, with no child.
# Repeats: 4 of 4 runs; the control 0 of 1; 4890b782 0 of 1
build batches -O2
command=("sleep 4")
[ -z "$CONTROL" ] || command=()
"$ts" run --nodes 3 --placement spread --memory-per-node 400M --link-rate 30M --job-dir "$dir/job" --log "$dir/events" \
  -- "$dir/batches" "${command[@]}" 2> >(tee "$dir/err" >&2) >"$dir/out" &
job=$!
within 60 grep -q "batch 2" "$dir/err" || unsure "the program did not start"
checkpoint || unsure "no checkpoint can be taken"
within 60 grep -q "batch 4" "$dir/err" || unsure "the program did not go on"
"$ts" drain "$dir/job" 2; drained=$?
grep committed "$dir/events"
touch end
ends 60 $job && [ "$status $(cat "$dir/out")" = "0 right" ] || bug "the job gave status $status and said: $(cat "$dir/out")"
[ $drained = 0 ] || bug "the drain failed"
holds "the node was drained"
