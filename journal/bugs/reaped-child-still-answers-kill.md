# `reaped-child-still-answers-kill`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program forks a child that exits, waits for it, and asks whether it lives, as a check for a stale pid file does. Natively it never does. Here it often does. A real signal for it counts as one to an outsider, which a rollback cannot cross.

**Cause.** crates/origin/src/process/mod.rs:314 drops one reference to the placeholder's process, which is reaped only with the last (sys/src/child/line.rs:158). Meanwhile send_outside asks the kernel.

**Fix.** The origin remembers a child that has been waited for until its real process has gone. A signal for it gets `ESRCH`, and one for its group waits for that.

**Test.** `tests/bugs/cases/reaped-child-still-answers-kill`.
