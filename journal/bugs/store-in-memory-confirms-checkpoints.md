# `store-in-memory-confirms-checkpoints`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Two nodes have their `--store` on tmpfs. Neither they nor `run` say a word, and `checkpoint` confirms. The job is stopped, and both machines restart. `resume` finds no copy. A mirror in the same place is refused: "it is in memory".

**Cause.** Only mirrors look at the kind of file system (crates/hosts/src/mirror.rs:52). `Store::open` does not (crates/store/src/server.rs:59), and `fsync` succeeds on tmpfs. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/store-in-memory-confirms-checkpoints`.
