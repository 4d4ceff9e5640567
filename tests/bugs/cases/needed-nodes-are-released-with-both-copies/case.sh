# Class: lost-data
# Needs: an ordinary fault
# Promise: `warning`: nodes that are warned together leave together. If they are needed, a checkpoint is taken instead.
# Happens: a heap needs three of its four nodes. Two get SIGTERM, as when spot machines are reclaimed. The job takes a checkpoint, and lets their daemons
#   end. New machines come in their places, with empty disks. Half of the checkpoint is gone, and the job halts for good.
# Cause: that checkpoint put its copies where any other does, and the two were each other's partners.
# Control: the two are not partners.
# Found by: the model that was fixing warned-daemon-ends-though-nothing-was-saved, by reading
here=$lib/common build tick; start_daemons 4
warned=(1 3); [ -z "${CONTROL:-}" ] || warned=(1 2)
"$ts" run --hosts "$hosts" --memory-per-node 64M --key "$dir/key" --job-dir "$dir/job" -- "$dir/tick" 170 >out 2>"$dir/err" & job=$!
{ within 60 grep -q tick "$dir/err" && checkpoint; } || unsure "no checkpoint: $(cat "$dir/err")"
for node in "${warned[@]}"; do kill -TERM "${daemons[node]}"; done
for node in "${warned[@]}"; do ends 60 "${daemons[node]}" || bug "a warned daemon did not end"; done
grep "cannot do without" "$dir/err" || unsure "the nodes were drained"
for node in "${warned[@]}"; do rm -r "$dir/s$node"; start_daemon "$node"; done
has_settled() { gone $job || [ "$(status "s['state'] == 'running' and s['epoch'] > 0")" = True ]; }
within 90 has_settled; settled=$?
grep -v tick "$dir/err"
if gone $job || [ $settled != 0 ]; then bug "the job did not go on: $(tail -n 1 "$dir/err")"; fi
holds "the job went on"
