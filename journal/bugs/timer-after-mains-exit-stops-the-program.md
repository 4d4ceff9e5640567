# `timer-after-mains-exit-stops-the-program`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** As in timer-among-idle-threads-stops-the-program, but main ends by pthread_exit. 1,023 threads sleep, and one has a second of work, with a timer of 250 us. It has not ended after 30 s. On busy cores 4 ms was enough. No regression: that fix misses this path.

**Cause.** crates/tasks/src/signals.rs:293 (post) calls offer_to_all at every tick once the main thread has gone. Only read; the control fits.

**Fix.** Once the main thread has gone, a timer's signal is kept for the thread that took the last one, or for any one other, and is passed on from there. The case shows the bug only on slow enough cores, so a unit test of `crates/tasks` also counts the threads that a tick wakes.

**Test.** `tests/bugs/cases/timer-after-mains-exit-stops-the-program`.
