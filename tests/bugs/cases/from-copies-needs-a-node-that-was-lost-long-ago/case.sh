# Class: lost-job
# Needs: an ordinary fault
# Promise: `from-copies`: it needs every node that the job last had.
# Happens: A job on two nodes loses one for good. It is stopped, and resumed with --hosts naming only the other. Later the job's directory is lost. Its only node
#   has all of the last checkpoint, so `resume --from-copies` should go on, and did before 0d7910b5. It asks for the lost node, even with --trust-copy.
# Cause: crates/launcher/src/commit/coordinator/steps.rs:35 keeps the old roll at every opening on one machine, and a salvage needs more than half of each roll.
#   Read; the outcome fits it.
# Fix: Drop the old roll when the user names the nodes. Or let --trust-copy accept half of a roll whose mark says that it was kept.
# Control: The node is drained before it is lost.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs python3
here=$lib/common build halves
start_daemons 2
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 20 grep -q first out && checkpoint || unsure "no checkpoint"
[ -z "${CONTROL:-}" ] || "$ts" drain "$dir/job" 1 || unsure "no drain"
kill -9 "${daemons[1]}"; rm -rf "$dir/s1"
is_alone() { [ "$(status "s['state'], len(s['nodes'])")" = "running 1" ]; }
within 30 is_alone || unsure "the job did not go on with one node"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
"$ts" resume "$dir/job" --hosts "$([ -n "${BOTH:-}" ] && echo "$hosts" || echo "${hosts%,*}")" >/dev/null & job=$!
within 40 is_alone || unsure "the job was not resumed"
sleep 3
kill -9 $job; wait $job; rm -rf "$dir/job"; touch "$dir/gate"
timeout 40 "$ts" resume "$dir/new" --from-copies ${WORD:-} --keep-new-files --hosts "${hosts%,*}" --key "$dir/key" >/dev/null 2>"$dir/err"; status=$?
[ $status = 0 ] && [ "$(xargs <out)" = "first half second half" ] && holds "it went on from the node that it last had"
[ $status = 125 ] || unsure "resume gave $status"
bug "$(tail -n 1 "$dir/err")"
