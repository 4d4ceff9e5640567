# `rdtscp-gives-pinned-thread-another-cpu`

**Showed.** a thread is pinned to each CPU in turn. `rdtscp` gives the number of the real core, as `rdpid` does, so two threads may take one number for their own.

**Cause.** the number is in a register that only the kernel sets, and the cluster has more cores than the node.

**Fix.** Mapped code is searched for `rdtscp`. If it has any, that traps in the threads that are pinned, and names their core: see [the design](../linux/counters-and-core-numbers.md).

**Test.** `tests/bugs/cases/rdtscp-gives-pinned-thread-another-cpu`.

**Cost.** Each trap of such a thread takes two more system calls, and each reading of a clock is a trap.
