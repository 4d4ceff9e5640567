# `copies-are-remade-on-the-disk-that-spoils-them`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** The drive of node 1 of four begins to fail its reads. The scrubber meets EIO in every large segment there, and the job warns once of damaged segments. It then copies each one back to that same drive, and counts it as sound. It does so every 10 s, for ever. The store is never left out, and `status` shows nothing. After 35 s of this a new checkpoint is confirmed, with a copy on that drive. Node 3 is lost 12 s later, and the checkpoint with it. Two sound disks had room all along. FAULT=garbling has the drive flip a bit in each large write instead, with the same end.

**Cause.** The scrubber keeps only "not sound" of a read's error (crates/store/src/scrub.rs:101), and damage only earns a warning (crates/launcher/src/commit/coordinator/fitness.rs:103). The new copy's place is chosen by distance, which gives the same store (crates/protocol/src/commit/copies.rs:64). Writing it clears the finding (scrub.rs:62). A trial would pass too, since it never reads its sample back (crates/store/src/trial.rs:39). Confirmed: the segment's inode there changes every 10 s.

**Fix.** A store that lists a damaged segment is tried before any copy is made again, and the trial reads its sample back past the cache. The same trial decides when it is taken back. A disk that passes, but spoils a copy and then its replacement, fails every trial for an hour.

**Test.** `tests/bugs/cases/copies-are-remade-on-the-disk-that-spoils-them`.

**Cost.** A damaged copy costs a trial of 8 MiB at each store.
