# `exec-waits-for-anothers-blocked-spawn`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** One thread is in `posix_spawn`, whose child waits to open a named pipe. The main thread calls `execve`, and the new program would read that pipe. Natively that takes a second. Here `execve` does not return, and nothing is said even in 50 s.

**Cause.** `complete_exec` (crates/tasks/src/table.rs:400) waits until only one thread is left, and a thread that is lent to a vfork child cannot go. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/exec-waits-for-anothers-blocked-spawn`.
