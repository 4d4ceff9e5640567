# `store-in-memory-confirms-checkpoints`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Two nodes have their `--store` on tmpfs. Neither they nor `run` say a word, and `checkpoint` confirms. The job is stopped, and both machines restart. `resume` finds no copy. A mirror in the same place is refused: "it is in memory".

**Cause.** Only mirrors look at the kind of file system (crates/hosts/src/mirror.rs:52). `Store::open` does not (crates/store/src/server.rs:59), and `fsync` succeeds on tmpfs. Only read.

**Fix.** A `--store` on tmpfs or ramfs is refused (`Store::open_on`), for standing and hired nodes. The exception is a node whose machine the user has named, where the promise already takes their word: a dozen tests of full disks need that. The launcher then warns. This case names its machines, and so sees only the warning. `unnamed-machines-store-in-memory-confirms` is the same without the names, and demands the refusal.

**Test.** `tests/bugs/cases/store-in-memory-confirms-checkpoints`.

**Cost.** A node that had its `--store` in memory no longer starts.
