# shutdown-of-drained-hosts-stops-the-job

**Showed.** Shutting down three drained hosts of five stopped the job.

**Cause.** Their daemons still counted towards the majority that makes `SIGTERM` a scheduler's.

**Fix.** A drained host's daemons count for nothing, and their signals are dropped, until it joins again.

**Test.** `tests/bugs/cases/shutdown-of-drained-hosts-stops-the-job`.
