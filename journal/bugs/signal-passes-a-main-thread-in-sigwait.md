# `signal-passes-a-main-thread-in-sigwait`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** a program has threads that block nothing, as a library's pool does. Its main thread then blocks SIGALRM, and is in `sigwait` long before each alarm. On Linux it takes them all. Here an idle thread gets one, and the job dies of it, with status 142. POSIX leaves the choice open, but a program that was tried on Linux never meets it.

**Cause.** crates/linux/src/signal/mask.rs:105 blocks the wanted signals during the wait. So the poked main thread first makes a `Take` that refuses the signal, and crates/tasks/src/signals.rs:351 offers it to all. They then race with the main thread's restarted `Accept`. By reading.

**Fix.** A poked thread says which signals it is waiting for. Those stay kept for it, unless a handler ends its wait.

**Test.** `tests/bugs/cases/signal-passes-a-main-thread-in-sigwait`.
