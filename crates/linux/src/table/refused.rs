//! Calls that belong to no family, and whose refusal deserves a reason.

super::syscall_table! {
    partial rseq => crate::adopted::rseq, "`ENOSYS`, since the kernel would write to the thread's area at any time, wherever its page is. In an adopted program it succeeds, but names no CPU. C libraries fall back to `getcpu`.";
    declined capget => ENOSYS, "Programs take it that they have no capabilities.";
    declined _sysctl => ENOSYS, "As since Linux 5.5. Old C libraries fall back to `/proc/sys`.";
    refused ptrace => EPERM, "The program's threads are not the kernel's.";
    refused seccomp => EINVAL, "A filter would apply to the runtime, not to the program.";
    refused io_uring_setup => ENOSYS, "The kernel cannot fetch a ring's pages from another node.";
    refused userfaultfd => ENOSYS, "The runtime itself handles the program's page faults.";
}
