# A lost undo log let a job send a message twice

**Showed.** The job first used the network after its checkpoint, and the log was lost. `resume` sent the message again, and gave 0.

**Cause.** Without the log, only a job that had used the network before its checkpoint was halted.

**Fix.** [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/lost-log-repeats-first-traffic`.
