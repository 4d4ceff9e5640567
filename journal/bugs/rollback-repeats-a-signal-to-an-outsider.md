# rollback-repeats-a-signal-to-an-outsider

**Showed.** The job signalled a process outside it, and was rolled back. That process got the signal twice, and the status was 0.

**Cause.** A socket's traffic was put in the undo log, but a signal was not.

**Fix.** A signal for a process that is neither the job's nor descended from it is logged as traffic before it is sent. A failure before the next checkpoint then halts the job, unless it has `--reset-connections`.
