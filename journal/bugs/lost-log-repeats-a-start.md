# A lost undo log let a job start again on top of its own work

**Showed.** The log was lost before the first checkpoint. `resume` and the same command appended the same line again, and gave 0.

**Cause.** With no checkpoint, a missing log was taken for one that was yet to be begun.

**Fix.** The record shows that a launcher has begun. [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/lost-log-repeats-a-start`.
