# A lost undo log halts a job that has nothing to undo

**Showed.** A rollback undid a change to an older file, and then the log was lost. `resume` halted, and said that the job had changed a file.

**Cause.** The stores kept their note of the change.

**Fix.** The note is gone, and the halt is right: what is left cannot show that the job did nothing after the rollback. [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/lost-log-halts-for-a-change-that-was-undone`. It demands the halt, and the right answer on that word.
