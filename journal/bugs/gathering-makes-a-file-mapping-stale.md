# `gathering-makes-a-file-mapping-stale`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Threads on three nodes use scratch buffers, and the job is gathered on one node. The program unmaps the buffers, maps a file privately and writable at those addresses, and only reads it. Four seconds later it rewrites the file with pwrite. Natively the mapping shows that. Here hundreds of pages keep the old bytes, and the status is 0.

**Cause.** crates/worker/src/placement/reclaim.rs:87. After a gathering, the reclaimer fetches for writing a list of pages, which takes as long as the heap needs to cross the link. Files' pages are left out only when the list is made (:33), and munmap does not change it. So the new mapping's clean pages become Modified, and count as private stores. Confirmed by the control. It also shows with --no-read-ahead, so a cure of migration-makes-a-private-mapping-stale in the prefetcher would leave it.

**Fix.** As for [migration-makes-a-private-mapping-stale](migration-makes-a-private-mapping-stale.md): no prefetch makes a clean page of a file dirty.

**Test.** `tests/bugs/cases/gathering-makes-a-file-mapping-stale`.
