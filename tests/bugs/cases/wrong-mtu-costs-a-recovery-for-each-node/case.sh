# Class: lost-job
# Needs: an ordinary fault
# Limit: 300
# Promise: `finishes`, a job survives any one failure; `left-out`, a node is left out 8 s after another cannot reach it.
# Happens: The uplink of a rack with a third of the nodes comes back with too small an MTU, and drops large packets in silence. Calls and heartbeats
#   pass, and pages do not. The job should go on without that rack. Its probes were small, so it learnt of one pair in each attempt.
# Control: The uplink drops every packet, which is a worse fault.
. "$here/machines.sh"; needs nft; build trade; nodes=${NODES:-18}; first=$((nodes * 2 / 3)); standing $nodes
on 49 "$ts" run "${where[@]}" --placement spread --memory-per-node 256M --job-dir "$dir/job" --log "$dir/events" -- "$dir/trade" $nodes "$dir/go" >"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 60 grep -q '^round' "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
most=1400; [ -z "${CONTROL:-}" ] || most=0
for ((i = 0; i < nodes; i++)); do
  far=10.9.0.1-10.9.0.$first; ((i >= first)) || far=10.9.0.$((first + 1))-10.9.0.$nodes
  on $i nft "table ip cut { chain input { type filter hook input priority 0; ip saddr $far meta length > $most drop; }; }" || unsure "cannot cut"
done
began=$SECONDS
failures() { grep -c '"failure"' "$dir/events"; }
is_settled() { gone $job || [ "$(failures)" -gt 3 ] || [ "$(sed -n '/going on from/,$p' "$dir/err" | tail -n 5 | grep -c '^round')" = 5 ]; }
within 170 is_settled || bug "no thread had run after $((SECONDS - began)) s"
took=$((SECONDS - began)); grep -v '^round' "$dir/err"; grep '"failure"' "$dir/events"
[ "$(failures)" -le 3 ] || bug "it had not found the rack in $(failures) attempts"
grep -q "going on from .* on $first nodes" "$dir/err" || bug "it did not go on with the $first sound nodes"
touch "$dir/go"; ends 60 $job && [ $status = 0 ] && grep -qx 'done' "$dir/out" || unsure "it did not finish: $(tail -n 1 "$dir/err")"
holds "threads ran again after $took s, and $(failures) attempts"
