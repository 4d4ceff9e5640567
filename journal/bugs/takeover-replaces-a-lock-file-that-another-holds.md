# `takeover-replaces-a-lock-file-that-another-holds`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job has made a lock file, used it with flock and closed it, all before its checkpoint. Another process holds the lock, and is adding to a total. The launcher is paused, and resume takes over. The lock file gets a new inode, so the job locks it at once. Both are in the section, and an addition is lost. Status 0, and no warning names the file.

**Cause.** crates/rollback/src/restore/content.rs:271 replaces every file that was ever written. sharers.rs:134 (must_keep_inode) does not ask whether others lock it or have it open. Read; the outcome fits it.

**Fix.** A shared file that was closed at the checkpoint, and is not in the log, keeps its inode. If others have any other open, a paused launcher on this machine is ended; with one elsewhere the job halts.

**Test.** `tests/bugs/cases/takeover-replaces-a-lock-file-that-another-holds`.

**Cost.** That halt, until the other process has closed the file.
