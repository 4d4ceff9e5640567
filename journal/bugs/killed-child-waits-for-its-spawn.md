# `killed-child-waits-for-its-spawn`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked worker is stuck in `posix_spawn`, which opens a named pipe. The program kills it and waits. Natively that returns at once. Here it never does; the case gives it 5 s, and then opens the pipe.

**Cause.** crates/tasks/src/table.rs (end_exit) lets only the job's own process end while a thread plays a child.

**Fix.** As in `exec-waits-for-anothers-blocked-spawn`.

**Test.** `tests/bugs/cases/killed-child-waits-for-its-spawn`.
