# Class: broken-promise
# Needs: a rare fault or timing
# Promise: `remove`: it discards the checkpoints on the nodes, and names any that it cannot reach. `disk-bounded`
# Happens: a job that is down to one machine is stopped, or its launcher killed, while another joins. That one has a whole copy by then.
#   Neither `remove` nor the job's end deletes it or names the node.
# Cause: launcher/src/commit/coordinator/borrowing.rs:38 writes to the joiner's store before `record.stores` names it. Only read.
# Fix: add it to the record first. Look at a borrowed mirror too.
# Control: the stop comes after the join.
# Repeats: 4 of 4 runs; the control 0 of 3
needs python3
here=$lib/common build halves
start_daemons 3
"$ts" run --hosts ${hosts%,*} --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 30 grep -q first out && "$ts" drain "$dir/job" 1 || unsure "no drain"
# A short pause of the worker lets the stop come while the join is under way.
held=$(worker 0); kill -STOP $held
"$ts" join "$dir/job" ${hosts##*,} & joiner=$!
is_fenced() { find "$dir/s2" -maxdepth 1 | grep -qE '/[0-9a-f]{16}$'; }
within 5 is_fenced || unsure "the join did not begin"
[ -z "${CONTROL:-}" ] || { kill -CONT $held; wait $joiner; }
kill -TERM $job
is_stopping() { [ "$(status "s['state']")" != running ]; }
within 2 is_stopping
[ -n "${CONTROL:-}" ] || kill -CONT $held
ends 40 $job && [ $status = 143 ] || unsure "the job did not stop"
copies() { find "$dir/s2" -type f -name '*-*-*' | wc -l; }
[ "$(copies)" != 0 ] || unsure "the joining node got no copy"
"$ts" remove "$dir/job" 2>"$dir/said" || unsure "remove failed"
[ "$(copies)" = 0 ] && holds "the copy is gone"
grep -q ":${ports[2]}" "$dir/said" && holds "the node is named"
bug "remove gave 0 and named no node, but $(copies) files of the checkpoint are left on the one that was joining"
