# `signal-thread-wakes-the-whole-crowd`

**Found by** a test of many nodes and threads.

**Showed.** 1,024 threads block SIGUSR1 and sleep, and one more takes it with sigwait, which is the usual way for a threaded program. The main thread sends the process 2,000 such signals, one after another. Natively that takes about a tenth of a second. Here, with default options and no fault, each takes about 0.1 s (353 in 35 s on one core), so it is far from done after 35 s. A signal that is sent to that thread by name is about 200 times as quick.

**Cause.** A signal that the main thread blocks goes to `offer_to_all` (crates/tasks/src/signals.rs:387), which pokes every other thread. Each leaves its futex, and calls the origin to find that it blocks the signal too. timer-among-idle-threads-stops-the-program was this, and `pass_on` (line 365) mends it only for timers' signals. Read, and the control and the growth with the number of threads fit.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/signal-thread-wakes-the-whole-crowd`.
