# A lost undo log and spare let a change be made twice

**Showed.** After a checkpoint the job first changed an older file. Then its undo log and the spare were both lost. `resume` warned, and made the change twice.

**Cause.** A missing spare looked the same whether it had been lost or had never been needed.

**Fix.** [Without the undo log, a job halts](../failures/without-the-undo-log.md) until the user gives `--keep-new-files`.

**Test.** `tests/bugs/cases/lost-log-and-home-lose-what-job-first-changed`.
