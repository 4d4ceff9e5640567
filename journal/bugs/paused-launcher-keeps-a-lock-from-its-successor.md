# `paused-launcher-keeps-a-lock-from-its-successor`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** After its checkpoint the job takes `flock` on a file that it only reads. A directory does as well. The launcher is paused, and `resume` takes over. The program comes to its `flock` again, and waits for ever for the lock of its own past. With LOCK_NB it gets EAGAIN, which is a wrong answer. The earlier build does the same.

**Cause.** The paused launcher still has the description. crates/origin/src/files/saved/locks.rs:215 deals only with the checkpoint's locks, and crates/rollback/src/restore/turns.rs:120 (`is_launchers`) sees this one, and passes over it. Read; the control fits it.

**Fix.** The successor ends a paused launcher on its machine that holds a lock which the log has. One on another machine keeps it until it wakes, or the server gives it up.

**Test.** `tests/bugs/cases/paused-launcher-keeps-a-lock-from-its-successor`.
