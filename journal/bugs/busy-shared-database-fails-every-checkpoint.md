# `busy-shared-database-fails-every-checkpoint`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** a job inserts one row into a shared SQLite database of 2 MB, closes it, and never touches it again. A checkpoint is committed. Another program then inserts rows steadily. From then on every checkpoint fails: "another process wrote to it meanwhile". A larger file takes longer to save, so needs fewer writes.

**Cause.** a file that the job has ever written is read whole again whenever others change it, and their write during that fails the checkpoint (crates/rollback/src/file/watch.rs:124, saving.rs:148). Confirmed by the message.

**Fix.** If others write a file that the job locks or maps directly while it is being saved, the checkpoint does without its content.

**Cost.** Such a checkpoint cannot bring that file back. If the job writes it again, a failure before the next checkpoint halts the job for good.

**Test.** `tests/bugs/cases/busy-shared-database-fails-every-checkpoint`.
