# `rollback-deletes-a-new-file-that-another-has-open`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job makes results, with a header. Another process opens it with >>, and computes. A worker is killed. The rollback unlinks the file, and the job makes another. All that the other process then writes goes to the deleted inode. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/removal.rs:46 takes a new file for the job's own if nobody else has written it yet. Only files that the job purely appends to are checked for other writers (content.rs:332). Read; the outcome fits it.

**Fix.** A new file that another process of this machine has open to write is set aside, not deleted.

**Test.** `tests/bugs/cases/rollback-deletes-a-new-file-that-another-has-open`.
