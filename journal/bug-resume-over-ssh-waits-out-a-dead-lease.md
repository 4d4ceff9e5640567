# A resume over ssh waited out a lease that could not exist

**Showed.** Threads ran again 10.1 s after a kill, however small the job.

**Cause.** A launcher that was known to be dead was waited out as if it might still grant leases.

**Fix.** Its last lease was granted before it was found dead, so the wait is one worker's lease from that moment. That is safe only if it had itself
waited out whoever came before, which the record now says. If it had not, its successor waits a whole term.

**Test.** `tests/bugs/cases/resume-over-ssh-waits-out-a-dead-lease`.

**Cost.** The record has a new field.
