# `dead-disk-then-lost-node-strands-a-whole-copy`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Three nodes commit a checkpoint, and the program then waits for a child. The disk of node 1 dies. It is left out, and its copies are made again. Node 2 is lost 15 s later. Two nodes are up, and node 0 has all of the checkpoint. But the job waits for ever: "fewer than half of the former nodes can be fenced". `resume` says the same, and `--from-copies --trust-copy` is refused too. So no command can go on from the confirmed checkpoint. journal/failures/failed-disks.md admits the gap, and expects a checkpoint to close it at once. The user's documents do not have it.

**Cause.** The roll shrinks only with a commit (crates/protocol/src/commit/leader.rs:125, 256), and `inspect` only asks for a checkpoint (crates/launcher/src/epoch/rounds/mod.rs:272). Confirmed by the message.

**Fix.** Once the copies are made again, the inspection *renews* the checkpoint, which swaps the smaller roll in with no cut. See [the rolls](../failures/renewing-the-rolls.md). The job then halted at its end, since the dead disk is on the launcher's machine too, and a child might have written to it. A file system that had turned read-only before the child began now counts as one that took no write.

**Test.** `tests/bugs/cases/dead-disk-then-lost-node-strands-a-whole-copy`.

**Cost.** Each renewal uses up a checkpoint's number.
