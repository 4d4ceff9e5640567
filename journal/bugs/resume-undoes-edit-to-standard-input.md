# A resume undid an edit to standard input

**Showed.** A job had only read the file that it was given with `<>`. The same command undid an edit to that file, and gave the old answer.

**Cause.** Every file that is given open for writing counts as output.

**Fix.** A new launcher halts if standard input is such a file, the job has never written it, and it has changed. Other numbers [came later](resume-undoes-edit-to-input-given-for-update.md).

**Test.** `tests/bugs/cases/resume-undoes-edit-to-standard-input`.

**Cost.** The job goes on only with the file as it was, as after `<`.
