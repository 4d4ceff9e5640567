# `childs-shared-mapping-counts-against-the-parents-limit`

**Found by** a model that tested the core and wrote none of it.

**Showed.** under its own limit of 200 MiB, a forked worker maps 120 MiB of an index, read-only and MAP_SHARED. Its parent and a later worker, which have next to nothing mapped, each `malloc` 120 MiB. Linux grants both. Here both get NULL, in silence, and the status is 0. New since limits are enforced.

**Cause.** `find_in_job` (worker/src/guest/child/shared.rs:272) makes the child's mapping in the job's own address space without Marks::UNCOUNTED, so linux/src/memory/limits.rs counts it for the parent. `snapshot_of_job` then gives it to each later child. Read, and it fits the control.

**Fix.** The job's mapping is marked as uncounted when it is made, and no later child inherits it.

**Cost.** None.

**Test.** `tests/bugs/cases/childs-shared-mapping-counts-against-the-parents-limit`.
