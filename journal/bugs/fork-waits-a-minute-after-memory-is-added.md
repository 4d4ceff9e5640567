# `fork-waits-a-minute-after-memory-is-added`

**Found by** a test of the core at size.

**Showed.** A job with a heap of 40 MiB is stopped on two nodes of 32 MiB, and resumed with `--memory-per-node 200M`, as the docs advise for a job that lacks memory. It then forks a child that reads from a pipe. The whole job stands still for a minute, with nine tenths of its memory free. So it would for each worker of a pool.

**Cause.** `has_room_for_copy` (crates/origin/src/process/separate.rs:35) compares the heap with `cluster.memory_bytes`. That is what the program was told at its first start, and crates/launcher/src/epoch/start/plan.rs:135 keeps it for good. Read, and the control fits.

**Fix.** The origin is told what each epoch's nodes can hold, and judges a copy and a held command by that. A vast mapping is refused only if it passes both that and what the program was told. It costs nothing.

**Test.** `tests/bugs/cases/fork-waits-a-minute-after-memory-is-added`.
