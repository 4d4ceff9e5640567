# `lock-file-opened-to-write-guards-nothing`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** As rollback-takes-again-a-lock-that-another-has-used, but the program opens its empty lock file with fopen(name, "w"), as most do. It prints 14 where no native run could print other than 10. Status 0, and no warning.

**Cause.** crates/origin/src/files/saved/locks.rs:95 takes only files that have no key for guards. One that the job has made or emptied has a key. Read; the outcome fits it.

**Fix.** A lock on a directory or on a text of up to 64 KiB now counts as guarding other files, whoever made it, so the job halts.

**Test.** `tests/bugs/cases/lock-file-opened-to-write-guards-nothing`.

**Cost.** That halt. `resume --keep-new-files` says that the lock does not guard the file.
