# `rollback-undoes-anothers-replacement-under-a-lock`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A total is updated under a flock, by writing a draft and renaming it, as git and most careful programs do. After its checkpoint the job adds 1. Another process adds 1000. A worker is killed. The other's version is set aside, and the job goes on: 101, not 1101, with status 0. Had both written in place, it would have halted.

**Cause.** crates/rollback/src/restore/others.rs:408 and removal.rs (spare) set aside another's file at a touched name. Nothing counts an older file that both replace as common. Read; the outcome fits it.

**Fix.** If the job has had a guarding lock since its checkpoint, a rollback halts before it undoes what others wrote over a file or put in its place.

**Test.** `tests/bugs/cases/rollback-undoes-anothers-replacement-under-a-lock`.

**Cost.** That halt. `resume --keep-new-files` says that the lock does not guard the file.
