# `downed-script-node-fails-the-job`

**Found by** a test of launching, with a real Slurm.

**Showed.** The documented batch script runs in a real Slurm. Its node is marked down while it still answers, as an administrator or a health check does with a sick one. The job ends as FAILED with 0:9, and is never requeued. Its log says nothing. The checkpoint is kept, but waits for somebody to submit the script again. So it is if that node is cut off, and comes back just as Slurm marks it down. Without the `--no-kill` that we advise, Slurm requeues it, and it finishes.

**Cause.** Under `--no-kill` Slurm only kills the steps on that node. The script's SIGKILL is reported as its end, so the job is COMPLETING at once. The daemons ask only after 4 s of silence (`ask_if_due`, crates/hosts/src/slurm/sentry.rs:61), and `ending_without_script` (crates/hosts/src/slurm/mod.rs:190) acts only on a RUNNING job. Read, and borne out by Slurm's log.

**Fix.** The other nodes' daemons outlive the script until Slurm's `KillWait` is over, and already ask about the job after 4 s of silence. They now also requeue one that is ending, whose script has had SIGKILL, and
whose script's node is down. A cancelled job shows another signal, or none, so it stays cancelled. The sentries do the same.

**Cost.** It needs a `KillWait` of over 6 s; the default is 30. Under `--no-requeue` such a job still fails, with its checkpoint kept.

**Test.** `tests/bugs/cases/downed-script-node-fails-the-job`.
