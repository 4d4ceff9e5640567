# `power-loss-leaves-a-jobs-own-lock-standing`

**Found by** a model that tested the operator's tools and power cuts, and wrote none of that code.

**Showed.** after its checkpoint a job takes a `mkdir` lock and removes it. Its machine loses power with only the first on disk. `resume` should remove the lock. It leaves it standing as another's, so the program skips its work and gives 0. One that waits would hang.

**Cause.** rollback/src/restore/turns.rs:156, leave_locks_to_others, takes anything at a released name for another's. The log's `Released` can reach the disk before the removal does. Only read.

**Fix.** As for [`power-loss-gives-a-jobs-directory-to-nobody`](power-loss-gives-a-jobs-directory-to-nobody.md).

**Test.** `tests/bugs/cases/power-loss-leaves-a-jobs-own-lock-standing`.
