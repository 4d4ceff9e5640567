# `recovery-splits-a-database-between-two-logs`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job is connected to a database in WAL mode at its checkpoint. It closes it, which deletes db-wal and db-shm. Another process connects. A worker is killed. Each then commits a row, and the job's is lost for good. Both give 0, and there is no warning.

**Cause.** A guess from reading: the restore replaces the other's live db-wal and db-shm, since crates/rollback/src/restore/removal.rs (is_own_file) takes a file with the checkpoint's bytes for one that an earlier restore built.

**Fix.** Another's file that is locked or mapped at one of the job's names halts a rollback. So does a new log in place of one that the job had open.

**Test.** `tests/bugs/cases/recovery-splits-a-database-between-two-logs`.

**Cost.** That halt.
