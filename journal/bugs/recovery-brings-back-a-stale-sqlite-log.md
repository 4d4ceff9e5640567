# `recovery-brings-back-a-stale-sqlite-log`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job has made an SQLite database in WAL mode, and closed it before its checkpoint. Another process, still connected, commits a row and closes it, which merges and deletes db-wal. A worker is killed. The old db-wal comes back, though the job never touches the database again. The next reader lays its old pages over the new, and the committed row is gone. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/others.rs:408 does not leave absent a name that others have removed. check_related_files does not count a file that is built again as the job's turn. Read; the outcome fits it.

**Fix.** A file that others have removed stays away if its name extends that of a locked file which they have changed.

**Test.** `tests/bugs/cases/recovery-brings-back-a-stale-sqlite-log`.
