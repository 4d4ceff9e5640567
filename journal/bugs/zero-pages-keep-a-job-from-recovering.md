# `zero-pages-keep-a-job-from-recovering`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** Threads read through a sparse table, of which 4 MiB are written. It runs on three nodes of 128 MiB, and on two as well. A checkpoint is taken on three, and one machine is killed. The job should go on with two. It waits for ever: "too little memory is left: 256 MiB, for 271 MiB". Nearly all of those are pages of zeroes that nobody wrote. Any program that reads enough of a sparse table fills every node so, whatever their size, and then cannot lose a node.

**Cause.** Zeroes are dropped only on a full node, so each node stays full of them, as dirty pages. The checkpoint stores none of them (crates/checkpoint/src/blocks.rs:27), but crates/checkpoint/src/index.rs:48 counts `pages`, not `stored`. That sum is what crates/launcher/src/epoch/start/mod.rs:90 demands room for. Read, and confirmed by the message and the control.

**Fix.** Loading a checkpoint gives no frame to a page of zeroes in anonymous memory, and the room that a checkpoint needs counts only the pages that it stores.

**Cost.** Zeroes that were stored over a mapped file, or that are in a child's snapshot, are loaded but not counted. If those alone make a job too large, it halts for lack of memory where it used to wait. A checkpoint that an earlier release took keeps its old, larger figure.

**Test.** `tests/bugs/cases/zero-pages-keep-a-job-from-recovering`.
