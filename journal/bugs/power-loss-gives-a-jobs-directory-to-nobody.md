# `power-loss-gives-a-jobs-directory-to-nobody`

**Found by** a model that tested the operator's tools and power cuts, and wrote none of that code.

**Showed.** a job has a directory of its own at its checkpoint, and removes it. Its machine loses power before that is on disk, so it is there again. `resume` should go on. It halts each time, saying that another process has it as a lock. There is no such process.

**Cause.** rollback/src/restore/turns.rs:231 takes anything at a released name for another's, even the inode that the checkpoint has. Only read.

**Fix.** The record of a release has the inode, its birth and the kernel's boot id. Under another kernel, that same inode at the name is the job's own. That needs a file system which keeps times of birth.

**Test.** `tests/bugs/cases/power-loss-gives-a-jobs-directory-to-nobody`.
