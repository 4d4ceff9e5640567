# `rollback-of-a-reader-loses-others-sqlite-rows`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a job only reads an SQLite database in WAL mode. After a checkpoint, another program commits ten rows with `synchronous=full`. One worker is killed. The job recovers, and ends with status 0. The ten rows have gone from the database. The job never wrote a row, and touched neither file after its checkpoint. A warning says that the end of db-wal is set aside, but any later commit makes that copy useless.

**Cause.** a reader makes db-wal and db-shm, so both count as the job's own (crates/rollback/src/restore/wanted.rs:64). The rollback returns them to the checkpoint, although the log shows that the job has not written db-wal since (crates/rollback/src/restore/patch.rs:71). `is_left_alone` (given.rs:25) holds only for files that the job was given. Confirmed by the warning.

**Fix.** A recovery leaves alone any file that the job has not written since the cut, and keeps its locks. If both have written a file that the job locks or maps directly, it halts first. See [the design](../failures/files-beside-others.md).

**Cost.** A job that shares a database with others can be halted by a failure.

**Test.** `tests/bugs/cases/rollback-of-a-reader-loses-others-sqlite-rows`.
