# A stranger spoke for a job in a sticky directory

**Showed.** Another user's socket told `tessellate checkpoint` that one was committed, and their file was printed as the status. Their
`record-location` chose the etcd whose record `resume` would run.

**Cause.** The first two had no check. The third was read first and checked afterwards, by name, when it could be gone.

**Fix.** `ours::read`, `read_note` and `connect` check the owner of the descriptor that they use. The record's files are read so too.

**Test.** `tests/bugs/cases/stranger-speaks-in-a-sticky-job-directory`.

**Cost.** In a sticky job directory only the job's own user can ask for its status.
