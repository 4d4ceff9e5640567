# grace-time-fails-job-instead-of-requeueing

**Showed.** A job that Slurm pre-empted with a grace time ended as FAILED, and was never requeued.

**Cause.** It stopped at the first `SIGTERM`, and Slurm requeues only a job that it has ended.

**Fix.** After a stop, the launcher asks `scontrol` whether the job is being pre-empted. If so it waits until Slurm ends it. In a container without `scontrol` it cannot tell.

**Test.** `tests/bugs/cases/grace-time-fails-job-instead-of-requeueing`.

**Cost.** The nodes are held, idle, for the rest of the grace time.
