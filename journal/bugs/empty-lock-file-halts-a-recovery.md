# `empty-lock-file-halts-a-recovery`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** after a checkpoint, a job makes cache.lock, locks it and closes it. Another process does the same, as `flock 9 9>cache.lock` or Python's filelock would. The file never has a byte. A worker is killed, and the job halts: "both the job and another process have changed it".

**Cause.** O_TRUNC gives the empty file a new time, and a new file counts as mixed whatever it holds (crates/rollback/src/restore/others.rs:211-216). Confirmed by the message.

**Fix.** A new, empty file that the job has locked is not mixed. It goes, or stays if another holds its lock.

**Cost.** None.

**Test.** `tests/bugs/cases/empty-lock-file-halts-a-recovery`.
