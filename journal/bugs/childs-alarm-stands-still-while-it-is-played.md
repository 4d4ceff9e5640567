# `childs-alarm-stands-still-while-it-is-played`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A program with 2 GB forks a child, which gives itself alarm(1) and computes for 1.5 s by the clock. Natively it dies of SIGALRM. Here it exits with 0. If it has a handler and then calls execve, the alarm that it should have handled kills the new program instead. The gap is a second for each GB of heap.

**Cause.** crates/tasks/src/timers.rs (run_timers) skips a child that is played, though its clock and its code run. `separate` then starts the timer afresh. Only read; the control fits.

**Fix.** A played child's timers stand still only during its calls to the origin, and from its last until its memory has been copied.

**Test.** `tests/bugs/cases/childs-alarm-stands-still-while-it-is-played`.

**Cost.** A child that spins on shared memory for its parent, with an alarm that is shorter than its play, now gets that alarm.
