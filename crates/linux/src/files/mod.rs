//! Descriptors and paths.

crate::table::syscall_table! {}
