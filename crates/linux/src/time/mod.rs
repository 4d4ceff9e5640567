//! Clocks, sleeps and timers.

mod format;

pub(crate) use format::TimeFormat;

crate::table::syscall_table! {}
