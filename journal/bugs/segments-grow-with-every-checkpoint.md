# `segments-grow-with-every-checkpoint`

**Found by** a run on 32 machines, or a review.

**Showed.** On eight nodes, each thread adds 256 KiB before each of 100 checkpoints. Each leaves one more file for each node and copy, and none is ever merged. With one checkpoint a minute that is 92,000 segments on 128 nodes in 12 hours, and 720,000 on 1,000. The growth is shown here, and its cost only read: every 10 s each store opens them all (crates/store/src/server.rs:240), and the launcher looks each up in every store (crates/protocol/src/commit/copies.rs:51, 77), once under the lock that `status` needs (crates/launcher/src/epoch/rounds/mod.rs:263). At a million, a `Sweep` passes the 16 MiB of crates/net/src/secure/frame.rs:40.

**Cause.** crates/checkpoint/src/changes.rs:46 keeps any segment of which half lives, however small it is and however many there are. Confirmed by the control.

**Fix.** A node's part has at most 32 generations, and beyond that the eight smallest are merged. See [Saving what has changed](../failures/saving-what-changed.md). A survey builds one map of holders, and `status` waits only for a pass over each store's own list.

**Cost.** A heap that only grows is written under five times over, in 720 checkpoints.

**Test.** `tests/bugs/cases/segments-grow-with-every-checkpoint`.
