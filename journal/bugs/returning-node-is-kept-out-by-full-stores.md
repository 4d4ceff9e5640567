# `returning-node-is-kept-out-by-full-stores`

**Found by** a review, a run on machines or a lead.

**Showed.** four stores have 4.7 times the heap between them, and checkpoints succeed. One daemon is killed and started again. The three that are left have no room for a checkpoint, as is to be expected. But the node that is back is never taken back, since that needs a checkpoint too, and its disk "is full". `join` fails in the same way. So the job runs on with no new checkpoint for good, though all its machines and disks are sound. It is the same with NODES=8. With EACH=5.3 it holds.

**Cause.** the node's store still has its two segments of the last checkpoint, which have since been copied to others. crates/launcher/src/commit/coordinator/borrowing.rs:28 borrows it with the room that it shows, and no sweep removes a third copy (crates/protocol/src/commit/leader.rs:212). So the stores hold 2.5 heaps, and the first checkpoint of an epoch needs 2 more, and an eighth to spare (crates/launcher/src/commit/layout.rs:31). Confirmed: with WIPE=1 its disk comes back empty, and it holds.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/returning-node-is-kept-out-by-full-stores`.
