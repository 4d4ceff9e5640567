# A second resume undid an edit to an input

**Showed.** [An edit to a file given with `<>`](resume-undoes-edit-to-standard-input.md) was still undone if the job had been resumed or had recovered before.

**Cause.** A restore counted every file in the checkpoint as one that the job had written.

**Fix.** A given file that the job has yet to write stays unwritten, as it would have without the restore. Standard output and error are as before.

**Test.** `tests/bugs/cases/resume-undoes-edit-after-a-second-stop`.
