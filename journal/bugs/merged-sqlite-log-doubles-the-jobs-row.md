# `merged-sqlite-log-doubles-the-jobs-row`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job first opens a database in WAL mode, commits a row, and closes it. Another process, which only reads, closes last, and so merges the log and deletes it. A worker is killed. The row is there twice. Status 0, and no warning.

**Cause.** The job wrote only db-wal. crates/rollback/src/restore/others.rs (regard_others) judges only files that are still there, and the plan does not know db. Read; the outcome fits it.

**Fix.** As for `database-first-opened-after-a-checkpoint-gets-rows-twice`.

**Test.** `tests/bugs/cases/merged-sqlite-log-doubles-the-jobs-row`.
