# `zero-pages-fill-the-cluster-after-a-recovery`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** Threads read through a sparse table, of which 4 MiB are written. A checkpoint is taken, and a worker is killed. The job goes on with the same three nodes of 128 MiB, and fills 180 MiB. Without the kill that fits. After it the job halts: "out of memory".

**Cause.** crates/worker/src/checkpoint/load.rs:47 gives every page of zeroes a frame again, as dirty. A fresh worker has no cached rights, and crates/paging/src/eviction/victims.rs:93 drops zeroes only where it has. So unless a thread on each node touches the table again, they stay for good. Read, and confirmed by the control.

**Fix.** As for [zero-pages-keep-a-job-from-recovering](zero-pages-keep-a-job-from-recovering.md): pages of zeroes in anonymous memory are not loaded.

**Test.** `tests/bugs/cases/zero-pages-fill-the-cluster-after-a-recovery`.
