# `recovery-raises-the-budget-above-the-cgroups-limit`

**Found by** a check of a record against the promises.

**Showed.** REGRESSION. Two standing nodes each have a cgroup's limit of 2,048 MiB, as in containers, so each may hold 1,536. Each has 1,100 of the heap. One worker is killed. The survivor's budget is then about 2,640 MiB, and when its thread reads the table it takes over 2,200. With JOIN=1 a third node joins instead, with no fault at all, and the same comes of it. That raises every old node's budget, for the whole epoch. The limit here is only a file in the case's own mount namespace, so that the case changes no cgroup. With real cgroups, on Debian's 6.1.197 in QEMU, the kernel killed that worker (oom_kill 1). The job lost a second node, went back again, and then finished.

**Cause.** crates/launcher/src/epoch/start/plan.rs:94 adds the trustees' pages to `available_memory_bytes`. That is right for MemAvailable, which lacks them. But the worker reports the lesser of that and its cgroup's limit (crates/sys/src/memory.rs:26), from which nothing was taken. Since a627941b. Read, and confirmed by the control and by the build of b4c7a0cb, which holds.

**Fix.** A worker reports what is free, what its trustee keeps and its cgroup's limit apart. `crates/launcher/src/budgets.rs` adds the first two, and applies the limit last. It costs nothing.
With real cgroups of 1,600 MiB, on Debian's 6.1 in QEMU, a heap of 1,600 MiB went through a killed worker and a read of all of it with no `oom_kill`. The nodes ended with 1,001 and 923 MiB.

**Test.** `tests/bugs/cases/recovery-raises-the-budget-above-the-cgroups-limit`.
