# The vsyscall page gave the node's core

**Showed.** A pinned thread that asked through the vsyscall page was told a core of the node's.

**Cause.** The kernel answers those calls with no trap.

**Fix.** Each worker has a seccomp filter that traps those three calls when they come from that page.

**Test.** `tests/bugs/cases/vsyscall-gives-the-nodes-core`.

**Cost.** Each such call costs a signal. Where seccomp filters are forbidden, the kernel still answers.
