# Class: broken promise
# Promise: docs/launching.md: "Allow twice the program's memory for each copy."
# Shows: A program rewrites nearly all of its heap between checkpoints. The little that stays the same must not keep the whole of the last checkpoint on disk.
#   On disks of the advised size there would be no room for the third checkpoint, or for any later one.
# Limit: 120
build rewrite
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/rewrite" "$dir" 2>"$dir/err" & job=$!
for round in 1 2 3; do
  within 40 grep -q "round $round" "$dir/err" && checkpoint || unsure "round $round was not saved"
  kept=$(cat "$dir"/job/node-0/*/0-*-node0 | wc -c)
  [ "$kept" -lt $((48 << 20)) ] || bug "after round $round, one copy of 32 MiB takes $kept bytes"
  [ $round != 3 ] || kill -9 "$(worker 0)"
  touch "$dir/go$round"
done
ends 40 $job && [ $status = 0 ] || bug "the heap did not come back from the last checkpoint"
holds "one copy took about as much as the heap"
