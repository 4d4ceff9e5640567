# `fork-copies-a-read-only-mapped-input`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** A program with next to no heap reads through an input of 480 MiB, mapped PROT_READ and MAP_PRIVATE. It forks a child that only waits, and then fills 260 MiB. That should fit three nodes of 128 MiB. The job halts: "out of memory". A large input fills the spare room of every node, so more nodes need not help.

**Cause.** `read_touched_pages`, crates/worker/src/faults/copy.rs:152, takes every resident page for touched, clean ones too. The snapshot (crates/worker/src/guest/child/mod.rs:141) stores them to the child's area, where they are dirty. Read, and confirmed by the control.

**Fix.** A page stays known as clean through every transfer, read copies and adoptions too, and a fork or `mremap` leaves clean pages out. To do only the latter was not enough.

**Test.** `tests/bugs/cases/fork-copies-a-read-only-mapped-input`.
