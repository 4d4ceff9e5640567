# A change during the first checkpoint was made twice

**Showed.** The job changed an older file while its first checkpoint was being saved. Then its undo log and the spare were lost. `resume` warned, and made the change twice.

**Cause.** It halted only if a store had a note of the change, and none was told before the first commit.

**Fix.** [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/change-during-first-checkpoint-is-told-to-no-store`.
