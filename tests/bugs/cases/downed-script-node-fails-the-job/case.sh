# Class: lost-job
# Needs: an ordinary fault
# Limit: 240
# Promise: `requeued`, if the script's node is lost, the others requeue the job once Slurm marks it down; `slurm`, a job survives a lost node under `--no-kill`.
# Happens: The documented batch script runs in a real Slurm. Its node is marked down while it still answers, as an administrator or a health check does with a sick one.
#   The job ends as FAILED with 0:9, and is never requeued. Its log says nothing. The checkpoint is kept, but waits for somebody to submit the script again.
#   So it is if that node is cut off, and comes back just as Slurm marks it down.
#   Without the `--no-kill` that we advise, Slurm requeues it, and it finishes.
# Cause: Under `--no-kill` Slurm only kills the steps on that node. The script's SIGKILL is reported as its end, so the job is COMPLETING at once. The daemons ask only after 4 s
#   of silence (`ask_if_due`, crates/hosts/src/slurm/sentry.rs:61), and `ending_without_script` (crates/hosts/src/slurm/mod.rs:190) acts only on a RUNNING job. Read, and borne out by Slurm's log.
# Fix: A daemon that is told to end while its launcher has vanished should ask at once, and requeue a job that has ended by a signal and lacks its BatchHost.
#   `scontrol requeue` takes a finished job too. The sentries of `--binary` have the same test, and under `--no-requeue` no node can take such a job over.
# Control: The script has no `--no-kill`.
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/machines.sh"; . "$here/cluster.sh"; build script
if [ -n "${CONTROL:-}" ]; then submit; else submit --no-kill; fi
slurm scontrol update NodeName=n0 State=DOWN Reason=sick || unsure "cannot mark the node"
within 90 goes_on
touch "$dir/go"
within 60 is_over || unsure "the job is still $(field JobState)"
grep -v tick "$dir/err"; grep JobId= "$dir/slurm.log"
[ "$(field JobState)" = COMPLETED ] && [ "$(xargs <out)" = "one two" ] && holds "the job was requeued, and finished"
bug "the job is $(field JobState) with $(field ExitCode), after $(field Restarts) requeues"
