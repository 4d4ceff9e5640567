# `resume-deletes-anothers-empty-lock-file`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** An empty file made with O_EXCL is the lock. After its checkpoint the job takes it and gives it back, and its launcher is killed. Another process takes the lock, and is adding to a total. resume deletes the other's file, so both are in the section, and an addition is lost. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/removal.rs:54 has a new launcher take any empty file for the job's own. Read; the outcome fits it.

**Fix.** The log now says when the job gives back a directory, a link or a file of up to 256 bytes that it made by a call which fails if the name is taken. Whatever has that name then stays.

**Test.** `tests/bugs/cases/resume-deletes-anothers-empty-lock-file`.

**Cost.** One more sync of the log for each such removal.
