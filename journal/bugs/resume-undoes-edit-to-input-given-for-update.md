# A resume undid an edit to a file given with `3<>`

**Showed.** As [for standard input](resume-undoes-edit-to-standard-input.md): the same command undid an edit to a file that the job had only read, and gave the old answer.

**Cause.** Above descriptor 0, every file that was given open for writing counted as output.

**Fix.** A new launcher halts if any file above descriptor 2 was given as by `<>`, the job has read it and never written it, and it has changed. A script's lock file is
[not read](resume-undoes-edit-to-a-small-locked-input.md), so it may change.

**Test.** `tests/bugs/cases/resume-undoes-edit-to-input-given-for-update`.

**Cost.** The job goes on only with the file as it was, or with `resume --keep-new-files`, which returns it to the checkpoint.
