# `store-in-memory-confirms-checkpoints`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Two nodes have their `--store` on tmpfs. Neither they nor `run` say a word, and `checkpoint` confirms. The job is stopped, and both machines restart. `resume` finds no copy. A mirror in the same place is refused: "it is in memory".

**Cause.** Only mirrors look at the kind of file system (crates/hosts/src/mirror.rs:52). `Store::open` does not (crates/store/src/server.rs:59), and `fsync` succeeds on tmpfs. Only read.

**Fix.** A `--store` on tmpfs or ramfs is refused (`Store::open_on`), for standing and hired nodes. At first a node with `--machine` was let off with a warning, and this case took that for a fix. Now only `tessellate node --trust-store` lets one through, which the tests of full disks use, and the case demands the refusal.

**Test.** `tests/bugs/cases/store-in-memory-confirms-checkpoints`.

**Cost.** A node that had its `--store` in memory no longer starts.
