# A resume undid an edit to a file given with `3<>`

**Showed.** As [for standard input](bug-resume-undoes-edit-to-standard-input.md): the same command undid an edit to a file that the job had only read, and gave the old answer.

**Cause.** Above descriptor 0, every file that was given open for writing counted as output.

**Fix.** A new launcher halts if any file above descriptor 2 was given as by `<>`, the job has never written it, and it has changed. A lock file is exempt, since a script may write its
process number there: that is one of at most 256 bytes which comes locked. That leaves `resume-undoes-edit-to-a-small-locked-input` open.

**Test.** `tests/bugs/cases/resume-undoes-edit-to-input-given-for-update`.

**Cost.** The job also halts over such a file that it never read, if the script has changed it. `resume --keep-new-files` goes on, and returns the file to the checkpoint.
