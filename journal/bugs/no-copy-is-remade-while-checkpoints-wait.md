# `no-copy-is-remade-while-checkpoints-wait`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** A job on four nodes commits a checkpoint, and its program then waits for a child, so no other can be taken. The copy of its memory on node 0 is deleted. It is not made again in 45 s, nor for as long as the child runs. Node 2 is then lost, and the confirmed checkpoint with it. Any other reason for which checkpoints are put off or fail before their commit should do the same. With a longer interval, the copy may take 40 s.

**Cause.** Copies are remade by `inspect`, which runs only after 10 s of idle waiting. Its clock starts afresh in each `await_occasion` (crates/launcher/src/epoch/rounds/mod.rs:342), and it does not run during the 30 s of retries (mod.rs:193). An attempt itself mends only if a store was left out or taken back (take.rs:39), or if it gets to its commit. Confirmed: EVERY=1h has the copies back within 10 s.

**Fix.** The time of the next inspection is kept in `Rounds`, and no attempt resets it. It is looked at between the retries of a delayed checkpoint too.

**Test.** `tests/bugs/cases/no-copy-is-remade-while-checkpoints-wait`.

**Cost.** The stores are listed every 10 s even if checkpoints are more frequent.
