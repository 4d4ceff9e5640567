//! The `mmap` family.

crate::table::syscall_table! {}
