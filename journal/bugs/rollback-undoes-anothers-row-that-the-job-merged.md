# `rollback-undoes-anothers-row-that-the-job-merged`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job only reads a database in WAL mode. After its checkpoint another process commits a row. The job closes last, and so merges the log and deletes it. A worker is killed. The job does not halt, and the row leaves the database. Status 0, with warnings that raw bytes are set aside.

**Cause.** crates/rollback/src/restore/others.rs (regard_others) judges only files that are still there. db-wal has Deed::Took but has gone, and only the job has written db. Read; the outcome fits it.

**Fix.** The job halts if it has cut, written over or deleted others' bytes in a file whose name extends that of a database which it locks.

**Test.** `tests/bugs/cases/rollback-undoes-anothers-row-that-the-job-merged`.

**Cost.** That halt. `resume --keep-new-files` goes on without their rows.
