# `exec-waits-for-anothers-blocked-spawn`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** One thread is in `posix_spawn`, whose child waits to open a named pipe. The main thread calls `execve`, and the new program would read that pipe. Natively that takes a second. Here `execve` does not return, and nothing is said even in 50 s.

**Cause.** `complete_exec` (crates/tasks/src/table.rs:400) waits until only one thread is left, and a thread that is lent to a vfork child cannot go. Read, and the control confirms it.

**Fix.** A child of `vfork` whose thread must go is made separate after a second, as a forked one would be.

**Test.** `tests/bugs/cases/exec-waits-for-anothers-blocked-spawn`.

**Cost.** That copies the old program's memory.
