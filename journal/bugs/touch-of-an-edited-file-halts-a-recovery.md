# `touch-of-an-edited-file-halts-a-recovery`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** REGRESSION. The job edits an older file in place. Somebody only touches it, as against a purge of scratch space, and a node is lost. 10ef0cda went on. Now the job halts: "both the job and another process have changed it". `touch-of-a-locked-output-halts-a-recovery` mended this only for a locked output.

**Cause.** rollback/src/restore/others.rs `judge_written` takes any new time for another's write. Only read.

**Fix.** That of [`rollback-misses-a-write-beside-the-jobs-own`](rollback-misses-a-write-beside-the-jobs-own.md): the bytes show that only the job has changed them. Where that count is not kept, a new time still halts the job.

**Test.** `tests/bugs/cases/touch-of-an-edited-file-halts-a-recovery`.
