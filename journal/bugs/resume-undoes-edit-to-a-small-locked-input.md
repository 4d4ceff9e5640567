# A resume undid an edit to a small input that was locked

**Showed.** The job read a locked file of a few bytes, given with `3<>`. The same command undid an edit to it, and gave the old answer.

**Cause.** It was taken for a lock file by its size, and returned to the checkpoint.

**Fix.** A given file that the job has never written is never restored. The checkpoint says whether the job has read or mapped it, and only then does a change refuse the job.

**Test.** `tests/bugs/cases/resume-undoes-edit-to-a-small-locked-input`.

**Cost.** One saved bit.
