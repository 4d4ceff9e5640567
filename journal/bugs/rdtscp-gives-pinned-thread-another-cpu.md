# `rdtscp-gives-pinned-thread-another-cpu`

**Showed.** a thread is pinned to each CPU in turn. `rdtscp` gives the number of the real core, as `rdpid` does, so two threads may take one number for their own.

**Cause.** the number is in a register that only the kernel sets, and the cluster has more cores than the node.

**Tried.** nothing can be. `rdpid` cannot be made to trap, and `rdtscp` only together with `rdtsc`, by which every clock is read.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/rdtscp-gives-pinned-thread-another-cpu`.
