# `one-full-disk-costs-a-stop-its-work`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** Of four nodes, the first one's disk is filled by someone else. The other three are empty. The job gets SIGTERM, as at a time limit. Its checkpoint should go to the other disks. It fails with "its disk is full", is not tried again, and all work since the last one is lost.

**Cause.** Only the nodes' memory is laid out by room. The files, the manifest and the record's copy always go to the pair whose turn it is (crates/launcher/src/commit/coordinator/mod.rs:214). The turn moves on only after the order has been refused (crates/launcher/src/epoch/rounds/mod.rs:315), and a full disk earns no retry (:186). Read, and the outcome fits.

**Fix.** The files, the manifest and the record's copy go to the next pair in turn that has 2 GiB of room, or half as much as the best pair.

**Test.** `tests/bugs/cases/one-full-disk-costs-a-stop-its-work`.
