# Class: lost-job
# Needs: an ordinary fault
# Limit: 300
# Promise: `finishes`, a job survives any one failure; `left-out`, a node is left out 8 s after another cannot reach it.
# Happens: A firewall's new rules make each node of the last third drop all that comes from two nodes of the rest, though it still sends to them. The job
#   should go on without that third. It learnt of one or two nodes in each attempt.
# Control: Each of that third drops all that comes from the rest, which is a worse fault.
. "$here/machines.sh"; needs nft; build trade; nodes=${NODES:-18}; first=$((nodes * 2 / 3)); standing $nodes
on 49 "$ts" run "${where[@]}" --placement spread --memory-per-node 256M --job-dir "$dir/job" --log "$dir/events" -- "$dir/trade" $((2 * nodes)) "$dir/go" >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 60 grep -q '^round' "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
for ((i = first; i < nodes; i++)); do
  near=$((2 * (i - first) % first))
  if [ -n "${CONTROL:-}" ]; then deafen $i 0 $((first - 1)); else deafen $i $near $((near + 1)); fi
done
began=$SECONDS
failures() { grep -c '"failure"' "$dir/events"; }
is_settled() { gone $job || [ "$(failures)" -gt 3 ] || [ "$(sed -n '/going on from/,$p' "$dir/err" | tail -n 5 | grep -c '^round')" = 5 ]; }
within 170 is_settled || bug "no thread had run after $((SECONDS - began)) s"
took=$((SECONDS - began)); grep -v '^round' "$dir/err"; grep '"failure"' "$dir/events"
[ "$(failures)" -le 3 ] || bug "it had not found the cuts in $(failures) attempts"
grep -q "going on from .* on $first nodes" "$dir/err" || bug "it did not go on with the $first sound nodes"
touch "$dir/go"; ends 60 $job && [ $status = 0 ] && grep -qx 'done' "$dir/out" || unsure "it did not finish: $(tail -n 1 "$dir/err")"
holds "threads ran again after $took s, and $(failures) attempts"
