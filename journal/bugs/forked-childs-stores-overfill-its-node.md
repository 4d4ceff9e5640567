# `forked-childs-stores-overfill-its-node`

**Found by** a test of the core at size.

**Showed.** A program with a heap of 800 MiB, on two nodes of 600, forks a child that changes a word of each page and exits. The child's node grows by a page for each page that it changes: to over 1,250 MiB, where 1,175 are allowed. Under a scheduler's limit it would be killed. With 700 MiB on nodes of 560, `peak_runtime_bytes` was 778 MB for that node, and the answer was right.

**Cause.** The child runs in its parent's memory, and `UndoLog::before_store` (crates/worker/src/faults/undo.rs:53) keeps each old page in the worker's own heap. Nothing counts or bounds that but the child's deadline: a second for each GB of the heap, and a minute more if the cluster has no room for a copy. Read, and the growth and the control fit. Inferred: at the 50 MB/s seen here, a heap of 240 GB gives a log of 12 GB even with room.

**Fix.** Beyond an eighth of the budget, or 16 MiB, the log's pages come out of the node's budget, so it evicts to make room for them. Once they are half of it, the child gets its copy at once.
To give it that at an eighth would have copied a whole heap for a child that changes a hundredth of it.

**Cost.** A child that changes more than the cluster has room for now halts the job for want of memory. It used to finish if the machines had that much beside their budgets.

**Test.** `tests/bugs/cases/forked-childs-stores-overfill-its-node`.
