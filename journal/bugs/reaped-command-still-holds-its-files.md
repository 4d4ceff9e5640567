# `reaped-command-still-holds-its-files`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked child takes a `flock`, sleeps for a millisecond and runs /bin/true. The program waits for it and tries the lock. Natively that always succeeds. Here it is sometimes still held. So is the end of a pipe: a `read` that should find the end gives EAGAIN, or EINTR for the SIGCHLD.

**Cause.** crates/origin/src/process/placeholder/mod.rs:194 releases the descriptors at execve only for a child that is played. A separate one keeps them until its last thread has unmapped its memory (ProcessGone), and `watch` reports the end without waiting for that.

**Fix.** A separate child's descriptors are closed as soon as its program has started.

**Test.** `tests/bugs/cases/reaped-command-still-holds-its-files`.
