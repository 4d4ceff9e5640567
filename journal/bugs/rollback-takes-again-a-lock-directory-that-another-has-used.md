# `rollback-takes-again-a-lock-directory-that-another-has-used`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Ten orders lie in todo/ or ready/, and are moved only under a mkdir lock. The job takes it and counts todo/. A checkpoint follows. It counts ready/ and lets go. Another process takes the lock, and moves four orders. A worker is killed. The job goes on in the middle of its section, and prints 14. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/others.rs:149 (check_lost_guard) knows only the kernel's locks. Read; the outcome fits it.

**Fix.** The log now says when the job gives back a directory, a link or a file of up to 256 bytes that it made by a call which fails if the name is taken. If the checkpoint has that name, it is a lost lock, and the job halts if others have it or have changed what it listed or wrote.

**Test.** `tests/bugs/cases/rollback-takes-again-a-lock-directory-that-another-has-used`.

**Cost.** That halt. `resume --keep-new-files` says that the lock does not guard the file.
