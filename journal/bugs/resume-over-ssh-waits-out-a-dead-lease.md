# A resume over ssh waited out a lease that could not exist

**Showed.** Threads ran again 10.1 s after a kill, however small the job.

**Cause.** A launcher that was known to be dead was waited out as if it might still grant leases.

**Fix.** Its last lease was granted before it was found dead, so the wait is one worker's lease from that moment. That is safe only if it had itself
waited out whoever came before, which the record now says. If it had not, its successor waits a whole term. That left under 2 s for a busy disk's
syncs, and 11.1 s was seen. So each store also notes which daemon took its last mark. If the new daemons can see that all of the last epoch's are
dead, their workers are too, and nothing is waited for.

**Test.** `tests/bugs/cases/resume-over-ssh-waits-out-a-dead-lease`.

**Cost.** The record and a store's list have a new field, and a store has one more small file.
