# Class: broken-promise
# Needs: plain use
# Limit: 300
# Promise: stop: a stop loses no work; right-answer
# Happens: a block that lies on four nodes with slow links is being moved. A stop, and then a killed worker, should be able to come in the middle
#   of that, and the block should arrive whole, with no signal handler having seen it half moved. But the stop waits until the move is over.
# Control: nothing disturbs the move.
build regrow -O2
run() { exec "$ts" run --nodes 4 --placement spread --memory-per-node 400M --link-rate 10M --checkpoint-every 1h --job-dir "$dir/job" --stats "$dir/stats" -- "$dir/regrow" 2> >(tee -a "$dir/err" >&2) >"$dir/out"; }
run & job=$!
within 90 grep -q filled "$dir/err" && checkpoint || unsure "the block was not filled"
touch go
within 20 grep -q moving "$dir/err" || unsure "the program did not go on"
if [ -z "$CONTROL" ]; then
  sleep 1; kill $job
  ends 120 $job && [ $status = 143 ] || bug "the stop gave status $status"
  # The move brings the whole block to its thread's node.
  most=$(python3 -c "import json; print(max(it['peak_guest_bytes'] for it in json.load(open('$dir/stats'))['nodes']) >> 20)") || unsure "no figures"
  echo "the fullest node had $most MiB"
  [ "$most" -lt 192 ] || bug "the stop waited for the move"
  run & job=$!
  runs() { [ "$(status "s['state']")" = running ]; }
  within 90 runs || unsure "the job did not go on"
  kill -9 "$(worker 2)"
fi
ends 200 $job && [ "$status $(cat "$dir/out")" = "0 right" ] || bug "the job gave status $status and said: $(cat "$dir/out")"
holds "the block arrived whole"
