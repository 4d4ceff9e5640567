# Class: broken-promise
# Needs: an ordinary fault
# Promise: `only-time`, killing a node may cost time, but never a right answer.
# Happens: A node is lost before the first checkpoint, so the program starts again. It was told of the cores and memory of those that were left.
#   Its launcher is then lost too, and the next has a lower `ulimit -n`, which the program got as well. It should see what it first saw.
# Control: No fault.
needs prlimit; build takes-all
run=(prlimit --nofile=2048 "$ts" run --nodes 3 --cores-per-node 1 --memory-per-node 100M --checkpoint-every 1h)
touch gate; right=$("${run[@]}" -- "$dir/takes-all" machine 0) && rm gate || unsure "the first run failed"
"${run[@]}" --job-dir "$dir/job" -- "$dir/takes-all" machine 0 >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 30 grep -qx started "$dir/err" || unsure "it did not start: $(cat "$dir/err")"
if [ -z "${CONTROL:-}" ]; then
  kill -9 "$(status "s['nodes'][2]['pids'][0]")"
  within 60 grep -q 'going on from the start on 2 nodes' "$dir/err" || unsure "no recovery: $(cat "$dir/err")"
  kill -9 $job; ends 30 $job || unsure "the launcher lives"
  touch gate
  timeout 60 prlimit --nofile=1024 "$ts" resume "$dir/job" --nodes 2 --cores-per-node 1 >>"$dir/out"; status=$?
else
  touch gate; ends 60 $job || unsure "the job has not ended"
fi
[ $status = 0 ] || unsure "status $status"
[ "$(cat "$dir/out")" = "$right" ] || bug "$(cat "$dir/out"), for $right"
holds "$right"
