# `disk-that-fills-early-stops-all-checkpoints`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** Of four nodes, one's disk is filled by someone else before the job's first checkpoint. The other three are empty. Checkpoints should go to those. None ever commits, however often it is tried: "its disk is full". A stop then throws the whole run away. The node cannot be drained either, since that takes a checkpoint. With FAULT=inodes the disk runs out of inodes after the first checkpoint, and the same happens.

**Cause.** A commit must mark every member (crates/protocol/src/commit/leader.rs:253), and a full store is never left out (crates/store/src/error.rs:59). The spare block for the ledger is made only by the first mark (crates/store/src/disk/job.rs:70), so this store can take none. Without inodes, the store still shows room (crates/store/src/server.rs:198), so it is given its usual share every time. Read, and the outcome fits.

**Fix.** A disk that is too full to take a mark has failed, and is left out like any other. One with no free inode shows no room. Leaving out every store that answers `Full` was rejected: where all disks are small it would only take room away.

**Test.** `tests/bugs/cases/disk-that-fills-early-stops-all-checkpoints`.
