# `returning-node-is-kept-out-by-full-stores`

**Found by** a run on 32 machines, or a review.

**Showed.** Four stores have 4.7 times the heap between them, and checkpoints succeed. One daemon is killed and started again. The three that are left have no room for a checkpoint, as is to be expected. But the node that is back is never taken back, since that needs a checkpoint too, and its disk "is full". `join` fails in the same way. So the job runs on with no new checkpoint for good, though all its machines and disks are sound. It is the same with NODES=8. With EACH=5.3 it holds.

**Cause.** The node's store still has its two segments of the last checkpoint, which have since been copied to others. crates/launcher/src/commit/coordinator/borrowing.rs:28 borrows it with the room that it shows, and no sweep removes a third copy (crates/protocol/src/commit/leader.rs:212). So the stores hold 2.5 heaps, and the first checkpoint of an epoch needs 2 more, and an eighth to spare (crates/launcher/src/commit/layout.rs:31). Confirmed: with WIPE=1 its disk comes back empty, and it holds.

**Fix.** Once a disk has been full, third copies are deleted before the next attempt. The two that stay are in different domains if any are. An order to delete may arrive late, so it is sent only once, and a copy whose store has not answered does not count again in that epoch. The layout also tries 94% and 98% of the room before it overbooks.

**What failed.** That alone was not enough. Under load the program changed only a third of its heap between two checkpoints, the dead third stayed on disk, and the next whole checkpoint did not fit, with no fault at all. [Saving what has changed](../failures/saving-what-changed.md) has the rule that ends that. The scrubber also kept a collected segment open for up to a second, and with it its room.

**Cost.** One failed attempt, and two more listings.

**Test.** `tests/bugs/cases/returning-node-is-kept-out-by-full-stores`. The model checker has the scenarios `third-copies` and `third-copies-and-recovery`, and the seeded bug `DiscardsUnheard`.
