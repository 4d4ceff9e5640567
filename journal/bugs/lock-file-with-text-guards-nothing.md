# `lock-file-with-text-guards-nothing`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Ten orders are moved only under a flock, whose file has a line of text. The job is stopped in its section, having counted todo/. Another process takes the lock and moves four orders. resume goes on, counts ready/, and prints 14. Status 0, and no warning. With an empty lock file it halts.

**Cause.** crates/origin/src/files/saved/locks.rs:94 takes only directories and empty files for guards. A lock file with a note or a pid, or a locked script or settings file, is none. Read; the outcome fits it.

**Fix.** A lock on a directory or on a text of up to 64 KiB now counts as guarding other files, whoever made it, so the job halts.

**Test.** `tests/bugs/cases/lock-file-with-text-guards-nothing`.

**Cost.** That halt. `resume --keep-new-files` says that the lock does not guard the file.
