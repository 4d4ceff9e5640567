# `rollback-deletes-a-lock-file-under-its-waiter`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job makes a lock file and takes its flock. Another process waits for it. A worker is killed. The rollback deletes the file, the waiter gets the lock of the deleted inode, and the job makes and locks a new one. Both are in the section, and an addition is lost. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/others.rs:323 keeps a new lock file only if another process holds a lock at that instant. One that waits, or keeps it open between its turns, does not count. Read; the outcome fits it.

**Fix.** A new, empty lock file stays if any other process of this machine has it open. If it is not empty and another has it open to write, the job halts.

**Test.** `tests/bugs/cases/rollback-deletes-a-lock-file-under-its-waiter`.

**Cost.** That halt.
