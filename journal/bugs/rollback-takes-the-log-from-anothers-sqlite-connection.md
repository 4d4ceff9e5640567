# `rollback-takes-the-log-from-anothers-sqlite-connection`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job reads a database in WAL mode and closes it, which makes and deletes db-wal and db-shm. Another process connects. A worker is killed. The rollback renames that process's live db-wal and db-shm, with warnings. Each then commits a row to a log of its own, and the job's row is lost for good. Both give 0.

**Cause.** crates/rollback/src/restore/removal.rs (spare, clear) frees every name that was absent at the cut and that the job has touched, even if the job had left it absent again, and whoever uses the file. Read; the outcome fits it.

**Fix.** Another's file stays if its name extends that of a database which the job has locked and not written. Any other that is locked or mapped halts the job, and is never set aside.

**Test.** `tests/bugs/cases/rollback-takes-the-log-from-anothers-sqlite-connection`.

**Cost.** That halt, until the other process has let go.
