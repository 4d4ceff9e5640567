# Class: broken-promise
# Needs: plain use
# Promise: `old-directory`: --trust-copy goes on. `same-command`, `resume`: a stopped job goes on from its last checkpoint.
# Happens: A job has finished, and its output is lost. The operator restores the output and the job's directory from a backup made at a stop, and goes on
#   with --trust-copy. That run is stopped. `resume` should go on, but halts: "the job's directory is older than the job's last run", which is false.
#   By reading, a requeue or a standby halts so too, with nobody there to vouch again.
# Cause: `revision` (crates/launcher/src/state_files.rs:75) takes the most of the job's file and its lines in `ended`, which --trust-copy never lowers. Read.
# Fix: On --trust-copy, raise the record's revision above all that any witness has. That also keeps the abandoned, newer directory from passing as current.
# Control: CONTROL=1 has the first attempt stopped before its end, so that it is not in `ended`.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
here=$lib/common build halves
stop() { kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"; }
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/halves" out "$dir/gate" >/dev/null & job=$!
within 20 grep -q first out && checkpoint || unsure "no checkpoint"
stop; cp -a "$dir/job" "$dir/backup"; cp -a out "$dir/out"
"$ts" resume "$dir/job" >/dev/null & job=$!
for _ in {1..20}; do within 30 checkpoint || unsure "no checkpoint"; done
if [ -n "${CONTROL:-}" ]; then stop; else touch "$dir/gate"; ends 30 $job && [ $status = 0 ] || unsure "the job did not end"; fi
rm -rf "$dir/job" "$dir/gate"; cp -a "$dir/backup" "$dir/job"; cp -a "$dir/out" out
"$ts" resume "$dir/job" --trust-copy >/dev/null & job=$!
within 30 checkpoint || unsure "it did not go on from the backup"
stop; touch "$dir/gate"
timeout 40 "$ts" resume "$dir/job" >/dev/null; status=$?
[ "$status $(xargs <out)" = "0 first half second half" ] || bug "after a plain stop, resume gives $status"
holds "it went on"
