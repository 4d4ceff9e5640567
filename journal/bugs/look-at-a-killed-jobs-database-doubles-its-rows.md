# `look-at-a-killed-jobs-database-doubles-its-rows`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** after a checkpoint, a job inserts ten rows into its own SQLite database, in WAL mode. Its launcher is killed. The user counts the rows, to see how far it got, and then runs `resume`. That ends with status 0 and no warning, and each row is there twice.

**Cause.** as the reader closes the database, SQLite moves the job's rows from db-wal into db, and deletes db-wal. The job has not written db itself since the cut, so that stays, as a file that only others changed (crates/rollback/src/restore/others.rs:185). Nothing notices that db-wal, which the job did write, has gone. Read, and confirmed by the result.

**Fix.** A file that the job shares, and that others have changed, stays only if the job has written or made no locked or directly mapped file since the cut. Otherwise the job halts first.

**Cost.** That halt. Moving the database away goes on with the checkpoint's.

**Test.** `tests/bugs/cases/look-at-a-killed-jobs-database-doubles-its-rows`.
