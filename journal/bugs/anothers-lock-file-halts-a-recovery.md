# `anothers-lock-file-halts-a-recovery`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A file made with O_EXCL is the lock. The job has used it. Another process holds it at the checkpoint, and gives it back. The job uses it again. A worker is killed. The job halts: lock is missing, put back what it had. So does resume, even with --keep-new-files. To put it back is to make a lock that nobody will release.

**Cause.** crates/rollback/src/tracker/cut.rs:230 saves another's file at a name that the job had left absent, as an only copy. restore/others.rs:393 does without it only if the job has not touched the name since. Read; the outcome fits it.

**Fix.** The log now says when the job gives back a directory, a link or a file of up to 256 bytes that it made by a call which fails if the name is taken. A checkpoint leaves that name out.

**Test.** `tests/bugs/cases/anothers-lock-file-halts-a-recovery`.
