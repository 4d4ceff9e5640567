# `allocation-outlasts-the-job-that-a-standby-finished`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** In a real Slurm, the script's node loses power. A node takes over, and finishes the job before Slurm has marked the lost node down, which takes 300 s by default. Once it is marked, nobody cancels the allocation. It stays RUNNING with idle daemons, so it is charged, and jobs that depend on it wait, until its time limit.

**Cause.** `end_allocation` (crates/launcher/src/resume.rs:75) asks once, and does nothing while Slurm still lists the script's node. The first daemons ask later, but leave it to a deputy, once only (crates/hosts/src/hired.rs:72). That sees another launcher's token, and says `Attended` (crates/launcher/src/deputy.rs:150). Read, and borne out by the control.

**Fix.** The daemons go on asking Slurm, and call a deputy each time. That looks for the job's end before it looks at the holder.

**Cost.** None.

**Test.** `tests/bugs/cases/allocation-outlasts-the-job-that-a-standby-finished`.
