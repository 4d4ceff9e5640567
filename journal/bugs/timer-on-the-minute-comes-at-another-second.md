# `timer-on-the-minute-comes-at-another-second`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A periodic CLOCK_REALTIME timer is set from an absolute time long ago, which is the usual way to tick on each whole minute. Natively it is next due on the minute. Here it is due at some other second.

**Cause.** crates/linux/src/calls/process.rs:353: job_time_at makes any time before the job clock's zero that zero, so the phase is lost. Only read; the control fits.

**Fix.** A timer keeps how far before the job clock's zero it first expired. Its first count includes that, and its next expiry is in phase. That holds for `timer_settime` too.

**Test.** `tests/bugs/cases/timer-on-the-minute-comes-at-another-second`.

**Cost.** A stored field in each timer.
