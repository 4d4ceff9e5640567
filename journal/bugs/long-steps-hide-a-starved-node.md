# `long-steps-hide-a-starved-node`

**Found by** the model that fixed [`spinners-hide-a-starved-node`](spinners-hide-a-starved-node.md), by looking for the same mistake.

**Showed.** Threads met at a barrier about twice a second, and one node was starved of its CPU. It was never named as slow.

**Cause.** Starved, it moved under two pages a second, and so passed for an idle node that is in nobody's way.

**Fix.** A node also takes part if it has a thread at work for most of the time, whether or not that gets a CPU.

**Cost.** None.

**Test.** `tests/bugs/cases/long-steps-hide-a-starved-node`.
