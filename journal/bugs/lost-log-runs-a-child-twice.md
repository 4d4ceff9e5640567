# A lost undo log let a job run a command twice

**Showed.** The job ran a command after its checkpoint, and the log was lost. `resume` ran it again, and gave 0.

**Cause.** Only the log knew of the command.

**Fix.** [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/lost-log-runs-a-child-twice`.
