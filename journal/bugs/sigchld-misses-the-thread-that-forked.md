# `sigchld-misses-the-thread-that-forked`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** a worker thread runs a command with a time limit, in the usual way: it blocks SIGCHLD, forks, and calls `sigtimedwait`. The main thread blocks nothing. On Linux the wait ends with the command. Here the signal never comes, so the program says that a command of 0.3 s timed out after 5 s. With no limit it would wait for ever. POSIX leaves the choice open, but a program that was tried on Linux never meets it.

**Cause.** crates/tasks/src/children.rs:227 posts the signal to the process, and crates/tasks/src/signals.rs:218-219 gives the main thread first refusal. That drops it as ignored, or runs the handler itself. By reading; the control bears it out.

**Fix.** A process's signal names the thread that has first refusal. For `SIGCHLD` that is the child's maker, while it lives.

**Test.** `tests/bugs/cases/sigchld-misses-the-thread-that-forked`.
