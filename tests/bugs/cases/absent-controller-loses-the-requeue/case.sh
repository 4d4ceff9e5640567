# Class: lost-job
# Needs: an ordinary fault
# Limit: 240
# Promise: `requeue-option`, with `--requeue` a job that has stopped puts itself back in Slurm's queue, and goes on.
# Happens: The documented batch script runs in a real Slurm, and gets its warning. The controller is then away for 45 s, as for a restart, while the job takes its last checkpoint.
#   The log's last line is "requeueing the batch job", but the job ends as FAILED with 143, and is never requeued. Nothing says so. The checkpoint is kept.
# Cause: `end_job` (crates/hosts/src/slurm/mod.rs:138) asks `scontrol` once. It takes no answer for "Slurm is ending this job already", and returns in silence. Read, and borne out by the control.
# Fix: Tell a failed question from an answer, and ask again until the time limit. `Ending::requeue` and `is_in_grace_time` make the same mistake:
#   `has_slurm_taken` (crates/launcher/src/backoff.rs:119) tries to requeue only once, and `Succession::of` takes silence for `--no-requeue`.
#   At the time limit itself, with no warning, that line is said too, and the job ends as TIMEOUT.
# Control: The controller stays up.
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/machines.sh"; . "$here/cluster.sh"; build script
submit --no-kill
# The launcher is held for the moment between the warning and the controller's end, which a large checkpoint would take.
launcher=$(pids 0 "run --requeue"); kill -STOP $launcher
slurm scancel --signal=USR1 "$id" || unsure "cannot warn the job"
sleep 1
[ -n "${CONTROL:-}" ] || pids 9 "slurmctld -D" | xargs kill
sleep 1; kill -CONT $launcher
within 60 grep -q "stopped at checkpoint" "$dir/err" || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || { sleep 45; on 9 /usr/sbin/slurmctld -D >>"$dir/slurm.log" 2>&1 & disown; }
within 90 eval 'is_over || goes_on' || unsure "the job is still $(field JobState)"
touch "$dir/go"
within 60 is_over; grep -v tick "$dir/err"
[ "$(field JobState)" = COMPLETED ] && [ "$(xargs <out)" = "one two" ] && holds "the job was requeued, and finished"
bug "the job is $(field JobState) with $(field ExitCode), after $(field Restarts) requeues"
