# `kept-pages-raise-a-budget-above-the-containers-limit`

**Found by** a test of the operator's tools.

**Showed.** Three standing nodes have a cgroup limit of 2,000 MiB each, and so a budget of 1,488. The first holds 1,080 when another's worker is killed. After that recovery its budget is over 2,500 MiB, and as the heap grows its worker takes more than the whole limit. Under a real limit the kernel then kills it, or its whole container, and the job goes back again. On large nodes the budget can reach 139% of the limit. A `drain`, a `join` and a node's return do the same. 0.3.0 had no trustee, and is right. The limit here is only shown to the daemons, in a mount namespace, so that the worker lives to be measured.

**Cause.** crates/launcher/src/epoch/start/plan.rs:94 adds the trustees' `kept_bytes` to `available_memory_bytes`, as if they had lowered it. They lower MemAvailable, but `usable_bytes` in crates/sys/src/memory is the lesser of that and the cgroup's limit, which they do not. Read, and confirmed by the figures.

**Fix.** It is the same bug as [`recovery-raises-the-budget-above-the-cgroups-limit`](recovery-raises-the-budget-above-the-cgroups-limit.md): the limit is now applied after the sum.

**Test.** `tests/bugs/cases/kept-pages-raise-a-budget-above-the-containers-limit`.
