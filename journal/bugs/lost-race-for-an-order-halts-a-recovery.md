# `lost-race-for-an-order-halts-a-recovery`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job and another task claim orders from todo/ by rename. The job loses a race, and gets ENOENT. A worker is killed. The job halts: todo/2 is missing, put back what it had. To do so would have the order served twice.

**Cause.** crates/rollback/src/tracker/renaming.rs logs the source as moved and syncs, and only then renames. If that fails, line 279 (has_failed) takes back only the new name. Read; the outcome fits it.

**Fix.** A call that fails takes back every name that it first brought into the log.

**Test.** `tests/bugs/cases/lost-race-for-an-order-halts-a-recovery`.
