# `root-takes-a-jobs-semaphore`

**Found by** a model that fixed the bugs of processes.

**Showed.** A program of root's took the set that reserved a job's key for the lock itself. Both had the lock, and ended with 0.

**Cause.** Only its mode kept others out.

**Fix.** The job halts, at its end at the latest, if another process has used what reserves one of its keys. Nothing can keep root out.

**Test.** `tests/bugs/cases/root-takes-a-jobs-semaphore`.
