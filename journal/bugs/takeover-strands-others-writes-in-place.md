# `takeover-strands-others-writes-in-place`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Tasks fill their own slots in one older file. The job has written its slot before its checkpoint, and closed the file. Another task has it open. The launcher is paused, and resume takes over. The file gets a new inode, so what the other task then writes and syncs is in no file. Status 0, and no warning names the file.

**Cause.** crates/rollback/src/restore/sharers.rs:134 and content.rs:332 look for other writers only if the job appends to the file. content.rs:271 replaces every file that was ever written. Read; the outcome fits it.

**Fix.** As for `takeover-replaces-a-lock-file-that-another-holds`.

**Test.** `tests/bugs/cases/takeover-strands-others-writes-in-place`.
