# `reader-of-the-jobs-database-doubles-its-rows`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** after a checkpoint, a job opens its own SQLite database, in WAL mode, inserts ten rows and closes it. A monitor that only selects has it open meanwhile, and closes it last. A worker is killed. The job recovers, and ends with status 0 and no warning. Each row is there twice.

**Cause.** the last to close moves the rows from db-wal into db, and deletes db-wal. So only the monitor has written db, and it stays (crates/rollback/src/restore/others.rs:152-159), with the job's later rows in it. Read, and confirmed by the result.

**Fix.** A file that the job shares, and that others have changed, stays only if the job has written or made no locked or directly mapped file since the cut. Otherwise the job halts first.

**Cost.** That halt. Moving the database away goes on with the checkpoint's.

**Test.** `tests/bugs/cases/reader-of-the-jobs-database-doubles-its-rows`.
