# `childs-write-to-a-locked-file-halts-a-recovery`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job opens an older file, locks it, and writes to it. After the checkpoint a command of its own writes to the inherited descriptor. While that runs, a worker is killed. Nobody else has touched the file, so the job should go on, and did before 8f31c0c5. It halts: "both the job and another process have changed it".

**Cause.** crates/rollback/src/restore/others.rs:294 (`may_be_childs`) assumes that a child never writes to a locked file that it has only inherited. Read; the control confirms it.

**Fix.** After a child, a change to a file that was open at the checkpoint, or wholly locked, counts as perhaps the child's, and is set aside.

**Test.** `tests/bugs/cases/childs-write-to-a-locked-file-halts-a-recovery`.
