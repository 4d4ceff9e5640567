# `rollback-brings-back-anothers-lock-directory`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** mkdir is the lock. The job has taken it and given it back. Another process holds it at the checkpoint, and then gives it back. A worker is killed. The rollback makes the directory again, though the job has not touched it since. Nobody will remove it, so the job and all other users of the lock wait for ever, with no message.

**Cause.** crates/rollback/src/tracker/cut.rs:230 saves whatever is at each name that the job has touched, whoever made it. restore/others.rs:388 never leaves a directory to others, and directories.rs:194 makes it again. Read; the outcome fits it.

**Fix.** The log now says when the job gives back a directory, a link or a file of up to 256 bytes that it made by a call which fails if the name is taken. A checkpoint leaves that name out.

**Test.** `tests/bugs/cases/rollback-brings-back-anothers-lock-directory`.
