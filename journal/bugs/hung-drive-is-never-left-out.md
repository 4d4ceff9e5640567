# `hung-drive-is-never-left-out`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Four nodes commit a checkpoint. Then the block device under the store of node 1 stops answering. For 40 s there is no warning, `status` shows nothing, and no copy is made again. Node 3 is then lost. The confirmed checkpoint has no copy that can be read, and the job waits for ever. The gap lasts until the next checkpoint, which by default may be an hour away. It is so for every store but the two witnesses.

**Cause.** An inspection only lists each store (crates/launcher/src/commit/coordinator/fitness.rs:48). The kernel answers all of a listing from its caches (crates/store/src/server.rs:183, disk/job.rs:42). The scrubber's read does hang, but nobody times it, so its last finding stands (crates/store/src/scrub.rs:77, 90). The earlier cases use `fsfreeze`, which stops the opening of the lock file. A hung drive does not. Confirmed: the same fault under a witness (NODE=3) is noticed.

**Fix.** The scrubber's reads pass the cache, and are now timed. While it rests it reads a page every second, and it rests for a minute at most. A listing says if a read has waited 2 s, and the launcher then tries the disks, mirrors too.

**Test.** `tests/bugs/cases/hung-drive-is-never-left-out`.

**Cost.** One read of a page a second at each store.
