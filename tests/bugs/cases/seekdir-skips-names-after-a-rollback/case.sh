# Class: wrong answer
# Promise: as on Linux, where `seekdir` returns to the place that `telldir` gave
# Shows: the job notes a place in a listing, and takes a checkpoint. It then deletes and makes the files again, and loses a worker. Back at the checkpoint it
#   seeks to that place, and gets other names than it got from there before. If it has gone back to the start meanwhile, it may halt.
# Control: the native run, which is checked first.
build job
shm=$(mktemp -d -p /dev/shm) || unsure "needs /dev/shm"
trap 'rm -rf "$shm"' EXIT
for way in straight by-the-start; do
  rm -rf "$shm/native" "$shm/names" "$dir/state.d" begun go churned; touch go again
  [ "$("$dir/job" "$shm/native" $way)" = same ] || unsure "it fails natively"
  rm go again begun
  "$ts" run --nodes 3 --job-dir "$dir/state.d" --checkpoint-every 1h -- "$dir/job" "$shm/names" $way >"$dir/out" 2>"$dir/err" & job=$!
  within 30 test -e begun && "$ts" checkpoint "$dir/state.d" && touch go && within 30 test -e churned || unsure "it did not get that far"
  touch again
  kill -9 "$("$ts" status "$dir/state.d" --json | python3 -c "import json,sys; print(json.load(sys.stdin)['nodes'][0]['pids'][-1])")"
  ends 40 $job || unsure "it did not end"
  found=$status:$(cat "$dir/out")
  [ "$found" = 0:same ] || { [ "$way $found" = "by-the-start 125:" ] && grep -q "seeks to a place" "$dir/err"; } || bug "$way: $found"
done
holds "it got the same names, or halted"
