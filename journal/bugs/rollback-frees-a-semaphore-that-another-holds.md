# `rollback-frees-a-semaphore-that-another-holds`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job and another program share a named semaphore that admits one. After a checkpoint the job takes it and gives it back. The other program takes it, and keeps it. A worker is killed. The rollback writes the checkpoint's count into the live semaphore, so the job enters while the other is inside. Status 0, and no warning.

**Cause.** A direct mapping's file is rolled back as any file that the job wrote (crates/rollback/src/restore/content.rs:226), though others have it mapped. Use of it is not logged as traffic, as a socket's or a signal's is (crates/rollback/src/restore/reading.rs:86). Read; the outcome fits it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rollback-frees-a-semaphore-that-another-holds`.
