# `timer-among-idle-threads-stops-the-program`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** 1,024 threads sleep. The main thread has a timer of 2 ms, whose handler only counts, and under a second of work. Natively it ends at once, and so it does here without the sleepers. With them it has not ended after 40 s, and nothing is said. On three cores, 32 sleepers and 1 ms are enough. So are 1,024 and 10 ms, if the main thread blocks the signal and two workers compute. There are no mutexes and no visits, so this is not timer-stops-a-thread-among-stays.

**Cause.** crates/tasks/src/signals.rs:330 (offer_to_all) pokes every other thread whenever the main one blocks the signal, as it does in its own handler. Each of them wakes and makes a call to the origin. That takes longer than the period, so the next tick again finds the handler running, and it never ends. Only read; gdb shows the sleepers in Take, and the control fits.

**Fix.** In a process of more than eight threads, a timer's signal goes to the thread that took the last one, and then to seven more in turn, before it is offered to all.

**Test.** `tests/bugs/cases/timer-among-idle-threads-stops-the-program`.
