//! Clocks, sleeps and timers.
//!
//! Every wall clock is the job clock plus a constant, so none runs backwards between threads.

mod clock;
mod format;
mod timer;

pub(crate) use clock::Clock;
pub(crate) use format::TimeFormat;
pub(crate) use timer::{decode_timer, encode_timer, tell_clocks};

crate::table::syscall_table! {
    partial clock_gettime => clock::gettime, "Not the CPU clock of another thread or process. `CLOCK_REALTIME` is read once, when the job starts, and then follows the job's own clock.";
    full clock_getres => clock::getres;
    full gettimeofday => clock::gettimeofday;
    full time => clock::time;
    full nanosleep => clock::nanosleep;
    partial clock_nanosleep => clock::clock_nanosleep, "Not on CPU clocks.";
    full alarm => timer::alarm;
    partial setitimer => timer::setitimer, "The two CPU timers are alike, and are as for `timer_create`.";
    full getitimer => timer::getitimer;
    partial timer_create => timer::create, "A timer on a CPU clock may be late by 0.1 s, and its signal goes to the main thread if that takes it, not to one that is running. A timer on a thread's clock can be set only by that thread.";
    full timer_settime => timer::settime;
    full timer_gettime => timer::gettime;
    full timer_getoverrun => timer::getoverrun;
    full timer_delete => timer::delete;
    refused clock_settime => EPERM, "The job's clock cannot be set.";
    refused settimeofday => EPERM, "The job's clock cannot be set.";
}
