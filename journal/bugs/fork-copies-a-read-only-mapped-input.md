# `fork-copies-a-read-only-mapped-input`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** A program with next to no heap reads through an input of 480 MiB, mapped PROT_READ and MAP_PRIVATE. It forks a child that only waits, and then fills 260 MiB. That should fit three nodes of 128 MiB. The job halts: "out of memory". A large input fills the spare room of every node, so more nodes need not help.

**Cause.** `read_touched_pages`, crates/worker/src/faults/copy.rs:152, takes every resident page for touched, clean ones too. The snapshot (crates/worker/src/guest/child/mod.rs:141) stores them to the child's area, where they are dirty. Read, and confirmed by the control.

**Open.** Skipping clean pages in `read_touched_pages` was not enough, and was taken out. Read copies probably need marking as clean too, in `departure.rs` and `supply.rs`.

**Test.** `tests/bugs/cases/fork-copies-a-read-only-mapped-input`.
