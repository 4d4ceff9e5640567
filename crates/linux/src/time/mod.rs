//! Clocks, sleeps and timers.
//!
//! Every wall clock is the job clock plus a constant, so none runs backwards between threads.

mod clock;
mod format;
mod timer;

pub(crate) use clock::Clock;
pub(crate) use format::TimeFormat;

crate::table::syscall_table! {
    partial clock_gettime => clock::gettime, "Not the CPU clock of another thread or process. `CLOCK_REALTIME` is read once, when the job starts, and then follows the job's own clock.";
    full clock_getres => clock::getres;
    full gettimeofday => clock::gettimeofday;
    full time => clock::time;
    full nanosleep => clock::nanosleep;
    partial clock_nanosleep => clock::clock_nanosleep, "Not on CPU clocks.";
    full alarm => timer::alarm;
    partial setitimer => timer::setitimer, "Only `ITIMER_REAL` can be armed.";
    full getitimer => timer::getitimer;
    partial timer_create => timer::create, "Not on CPU clocks.";
    full timer_settime => timer::settime;
    full timer_gettime => timer::gettime;
    full timer_getoverrun => timer::getoverrun;
    full timer_delete => timer::delete;
    refused clock_settime => EPERM, "The job's clock cannot be set.";
    refused settimeofday => EPERM, "The job's clock cannot be set.";
}
