# `rollback-frees-a-semaphore-that-another-holds`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job and another program share a named semaphore that admits one. After a checkpoint the job takes it and gives it back. The other program takes it, and keeps it. A worker is killed. The rollback writes the checkpoint's count into the live semaphore, so the job enters while the other is inside. Status 0, and no warning.

**Cause.** A direct mapping's file is rolled back as any file that the job wrote (crates/rollback/src/restore/content.rs:226), though others have it mapped. Use of it is not logged as traffic, as a socket's or a signal's is (crates/rollback/src/restore/reading.rs:86). Confirmed by the fix.

**Fix.** The job's stores keep up a sum of the file's bytes. The job halts before going back if the file no longer has that sum, or if another process has it mapped or locked and its bytes would change.

**Cost.** A job that shares a semaphore with others can be halted by a failure.

**Test.** `tests/bugs/cases/rollback-frees-a-semaphore-that-another-holds`.
