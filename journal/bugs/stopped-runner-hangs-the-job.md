# A paused runner hung the job

**Showed.** The process that runs a forked child was stopped. The next checkpoint held all threads, and waited for it for ever.

**Cause.** The worker's calls to a runner had no time limit.

**Fix.** A checkpoint [lets the other threads go on](stuck-call-holds-every-thread.md) after 4 s. A runner that is silent for the job's patience
while one still waits, as that of a stop does, counts as lost, as a paused node does.

**Test.** `tests/bugs/cases/stopped-runner-hangs-the-job`.

**Cost.** The job then goes back to its checkpoint, since the runner has stores that nobody else has.
