# Class: lost-data
# Needs: an ordinary fault
# Limit: 240
# Promise: `domains`, a rack that is numbered in order can be lost, if it has no more than half of the nodes. Also `no-data-loss`.
# Happens: Six standing nodes are listed in order, in two racks. Nodes 1 and 4 are drained for a repair, the job is stopped and resumed, and both
#   join again. The checkpoint at which the last one joins was laid out for five nodes. Then the second rack is lost, and both copies with it.
# Control: No node is drained.
build rounds; start_daemons 6
"$ts" run --hosts "$hosts" --key "$dir/key" --placement spread --memory-per-node 256M --job-dir "$dir/job" \
  -- "$dir/rounds" 6 "$dir/go" >>"$dir/out" 2> >(cat >"$dir/err") & job=$!
within 30 grep -q '^round' "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
away=(4 1); [ -z "${CONTROL:-}" ] || away=()
for node in "${away[@]}"; do "$ts" drain "$dir/job" $node || unsure "node $node was not drained"; done
kill -TERM $job; ends 60 $job || unsure "it did not stop"
"$ts" resume "$dir/job" --max-wait 15s >>"$dir/out" 2> >(cat >"$dir/again") & job=$!
within 60 grep -q '^round' "$dir/again" || unsure "it did not go on: $(cat "$dir/again")"
for node in "${away[@]}"; do "$ts" join "$dir/job" "127.0.0.1:${ports[node]}" || unsure "node $node did not join"; done
kill -9 "${daemons[@]:3}"
is_settled() { grep -q 'going on from .* on 3 nodes' "$dir/again" || gone $job; }
within 60 is_settled; touch "$dir/go"
ends 30 $job || unsure "the job has not ended"
grep -q 'both copies\|no copy' "$dir/again" && [ $status != 0 ] && bug "one rack had both copies: $(grep -v '^round' "$dir/again" | tail -n 1 | sed 's/.*cannot recover: //')"
[ $status = 0 ] && grep -qx 'done' "$dir/out" || unsure "status $status: $(tail -n 1 "$dir/again")"
holds "the job outlasted the rack"
