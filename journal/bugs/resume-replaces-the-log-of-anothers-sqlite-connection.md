# `resume-replaces-the-log-of-anothers-sqlite-connection`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job is connected to a database in WAL mode at its checkpoint, and its launcher is killed. Others close the database, connect again and commit, so db-wal and db-shm are new files. resume renames those, with warnings, and puts the old ones back. A row that the job then commits is lost for good. Both give 0. A plain stop can do the same (tried).

**Cause.** crates/rollback/src/restore/others.rs (regard_others) judges only files that have kept their inodes. removal.rs (spare) then sets aside whatever has the name, whoever uses it. Read; the outcome fits it.

**Fix.** Another's file that is locked or mapped at one of the job's names halts a rollback. So does a new log in place of one that the job had open.

**Test.** `tests/bugs/cases/resume-replaces-the-log-of-anothers-sqlite-connection`.

**Cost.** That halt.
