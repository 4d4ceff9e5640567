# rollback-after-a-child-deletes-others-new-file

**Showed.** Another process wrote a file in a directory that the job had just made, and the job moved it out. A rollback past a child deleted it.

**Cause.** Nothing shows who made it, and it was taken for the child's.

**Fix.** No such file is deleted. If a child was started after the directory was made, it is set aside in the job's directory, so that it is not among the results.
Otherwise, or if it cannot be moved there, it is set aside beside that directory.

**Test.** `tests/bugs/cases/rollback-after-a-child-deletes-others-new-file`.

**Cost.** A child's files that the job had moved or deleted stay in the job's directory until the user removes them. A child that starts after a name has changed costs
one more sync.
