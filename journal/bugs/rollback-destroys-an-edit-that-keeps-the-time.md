# `rollback-destroys-an-edit-that-keeps-the-time`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A second after the job's last write, another process corrects a word in place and puts the old time back, as touch -r, rsync --inplace -t or a tag editor does. A worker is killed. The edit is in no file. Status 0, and no warning.

**Cause.** crates/rollback/src/log/imprint.rs (Imprint::fits) compares only length and mtime. file/watch.rs:92 sees a new ctime, but only marks the file dirty. Read; the outcome fits it.

**Fix.** A write sets both of a file's times. If its time of change has moved alone, and the log shows no rename, link or change of mode by the job, what goes back is set aside.

**Test.** `tests/bugs/cases/rollback-destroys-an-edit-that-keeps-the-time`.

**Cost.** Another's `chmod` or `ln` causes such a copy too.
