# `pause-lets-a-sleep-overtake-an-alarm`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program sets an alarm of 1 s and sleeps for 1.5 s. The launcher is paused for 2 s. Natively the handler has always run when the sleep returns, however the process is paused. Here the sleep runs out and the program goes on without it. With no fault, a sleep that is 0.2 ms longer overtakes the alarm about once in a hundred.

**Cause.** Sleeps end on the node (crates/linux/src/time/clock.rs, clock_nanosleep), and timers at the origin. Only `sigprocmask` looks at `timer_due`, and that is not set for an absolute timer. Only read; the control fits.

**Fix.** At the end of every call, a thread whose own timer is due asks the launcher for its signals, as `sigprocmask` did. That covers the first expiry of the last timer that it set as a span. Other timers can still be overtaken, as they can natively when another thread takes the signal.

**Test.** `tests/bugs/cases/pause-lets-a-sleep-overtake-an-alarm`.

**Cost.** One message for each timer that is set.
