//! Threads, futexes, identity and child processes.

crate::table::syscall_table! {}
