# `timers-run-on-while-the-job-is-stopped`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program does 2 s of work under a time limit of 12 s, set with `alarm`, as solvers do. It is stopped in its first second, and the same command is given 13 s later. The alarm goes off at once. It prints that it did some 10 steps of 200, with status 0. docs/failures.md says that the clock is not turned back. It does not say that timers run on through a wait in the queue.

**Cause.** crates/tasks/src/timers.rs:28 keeps each expiry as a time on the job's clock, and crates/launcher/src/clock.rs:25 moves that clock on by all the time that the job lay stopped. Nothing moves the timers with it. Read; the outcome fits it.

**Fix.** A restored origin holds its timers until the threads are about to run. Each timer, `timerfd` and time-out that was set as a span is then put off by the time since the cut. One that was set for a reading of a clock keeps it: the inventory rightly demands that such a timer agrees with its clock. Stopping the clock itself was rejected, since it must not go back past work that was undone.

**Test.** `tests/bugs/cases/timers-run-on-while-the-job-is-stopped`.

**Cost.** Two fields in format 4. In a job of an earlier format, `timer_create` and `timerfd` timers run on until they are next set. A program that reads the clock to keep its own budget still sees the gap.
