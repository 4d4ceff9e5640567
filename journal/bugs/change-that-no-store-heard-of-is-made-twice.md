# A change that no store heard of was made twice

**Showed.** The job changed an older file while its stores were silent. The undo log and its spare were lost. `resume` warned, and made the change twice.

**Cause.** It halted only if a store had a note of the change.

**Fix.** [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/change-that-no-store-heard-of-is-made-twice`.
