# `standing-directory-gives-two-tasks-one-claim`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** Tasks claim a sample by `mkdir`. The job claims one after its checkpoint, and a stray file gets into that directory. A worker is killed, so the directory is left standing. Before the job is there again, another task clears the stale claim, and makes its own. The job's `mkdir` should now fail, and did before 8f31c0c5. It succeeds, so both do the sample. The note lasts through checkpoints, so this can come hours later.

**Cause.** crates/rollback/src/tracker/turns.rs:93 (`takes_back`) knows the directory only by its name. Read; the control fits it.

**Fix.** Such a directory is known by its inode's number and its birth too.

**Test.** `tests/bugs/cases/standing-directory-gives-two-tasks-one-claim`.
