# A lost undo log let a job repeat lines in a new file

**Showed.** The job made a file outside its working directory, and the log was lost. `resume` appended the same line again, and gave 0.

**Cause.** New names were looked for only where the job had worked before.

**Fix.** [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/lost-log-repeats-lines-in-a-new-file`.
