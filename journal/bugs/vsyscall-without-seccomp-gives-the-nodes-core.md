# Without seccomp, the vsyscall page gives the node's core

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** On nodes that allow no seccomp filter, a pinned thread that asks through the vsyscall page is told a core of the node's.

**Cause.** The kernel answers those calls, and [only a filter can trap them](vsyscall-gives-the-nodes-core.md).

**Fix.** The search of the program's code for [`rdtsc` and its kin](../linux/counters-and-core-numbers.md) also finds an instruction that names one of that page's entries. A node that has the page and no filter then halts the job, before that code runs.

**Cost.** A new halt, on such nodes only. It also stops an old program that has the address only as a fallback. One that is packed, or works the address out, is not noticed.

**Test.** `tests/bugs/cases/vsyscall-without-seccomp-gives-the-nodes-core`.
