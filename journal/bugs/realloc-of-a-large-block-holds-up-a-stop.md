# `realloc-of-a-large-block-holds-up-a-stop`

**Found by** a test of large heaps.

**Showed.** A team has filled one block of 1,400 MiB, which lies on eight nodes of 256 MiB with links of 25 MB/s. A checkpoint of it takes 2 s. One thread then enlarges it with `realloc`, which takes 0.02 s natively. Here that takes over 100 s, and nothing can interrupt it. A SIGTERM just after it has begun is not acted on until it is over, and nothing is said. The wait is the whole block over ONE link, so it grows with the heap and not with a node's share: a block of 100 GB holds a stop, a drain and every checkpoint up for ten minutes at the 160 MB/s of the measured machines. Slurm kills the job meanwhile, and the work since the last checkpoint is lost. That may be the stop that never ended for minimap2, which grows its sequences so.

**Cause.** `mremap` that cannot grow in place calls `move_touched` (crates/linux/src/memory/remap.rs:147). `copy_touched_pages` (crates/worker/src/faults/copy.rs:99) pulls each page to the caller's node and evicts it again, with `Patience::UntilDone`, and never looks whether its thread is wanted. A stop waits for it without limit (crates/launcher/src/epoch/rounds/take.rs:133). An ordinary checkpoint holds all OTHER threads for 4 s, then 8, 16 and so on, and is put off each time (:168). The stop's wait is confirmed by the control; the rest was read.

**Fix.** The move ends between two batches if its thread is wanted. The call notes where the mapping is going and how far it has come, and goes on from there, also after a recovery or a `resume`. Signals are held meanwhile, so no handler sees it half done.

**Cost.** Each time it goes on, it asks all nodes what is left, so it first works for 100 ms. The move itself is no quicker.

**Still so.** A move is not interrupted if it is of a file's mapping, to a fixed place, in a child, or in a program that has set a limit on its memory or locked all of it.

**Test.** `tests/bugs/cases/realloc-of-a-large-block-holds-up-a-stop`.
