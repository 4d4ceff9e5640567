# A replaced launcher said that the job had stopped

**Showed.** A launcher that had been paused and replaced, and was then sent SIGTERM, sometimes exited 143 with advice to resume or remove the job.

**Cause.** Between epochs a stop has nothing to save, so the launcher exited at once, without asking whether the record was still its own.
One that wakes finds its workers gone, and so may be between epochs by the time that it acts on the signal.

**Fix.** It first asks the record, and halts if it has been replaced. It waits 5 s at most for the answer.

**Test.** `tests/bugs/cases/replaced-launcher-says-that-the-job-has-stopped`.
