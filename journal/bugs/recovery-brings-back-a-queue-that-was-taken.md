# `recovery-brings-back-a-queue-that-was-taken`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job appends one order to an older queue file, closes it, and takes a checkpoint. A consumer renames the queue and serves it. A worker is killed. The queue comes back, with another's order too, though the job has not touched it since. Every order is served twice. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/others.rs:408 leaves an untouched name to others only if they have put a file there, not if they have taken it away. Read; the outcome fits it.

**Fix.** In a recovery, a file that the job has only appended to, has closed and has not touched since stays deleted or empty.

**Test.** `tests/bugs/cases/recovery-brings-back-a-queue-that-was-taken`.

**Cost.** It is so too if the file was deleted by mistake, as it would be natively.
