# `look-at-the-jobs-database-halts-a-recovery`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** a job writes its own SQLite database, in WAL mode. The user counts its rows once, read-only, and that reader exits. Later a worker is killed. The job halts: "both the job and another process have changed" db-shm.

**Cause.** a reader stores its read mark in db-shm, so the sum differs from the job's imprint (crates/rollback/src/restore/others.rs:216). Confirmed by the message.

**Fix.** A file that the job has both mapped and locked goes back, and is set aside, if the job has written another beside it, nobody else has it mapped or locked, and others have written no other file of the job's.

**Cost.** What others stored only in such a file is set aside, and does not stay.

**Test.** `tests/bugs/cases/look-at-the-jobs-database-halts-a-recovery`.
