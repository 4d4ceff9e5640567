# `two-full-disks-halt-a-recovery`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** Of seven nodes, two have their disks filled by someone else before the first checkpoint. Another's worker is killed. The job should start again on the others. It halts with 125: "cannot recover: the store at ...: its disk is full". Five disks are empty.

**Cause.** A store that is full before its first mark cannot take a new epoch, and is never left out (crates/store/src/error.rs:59), so the recovery uses up its attempts (crates/launcher/src/commit/opening.rs:135). Read; with one full disk it recovers. See disk-that-fills-early-stops-all-checkpoints.

**Fix.** A disk that is too full to take a mark has failed, and is left out like any other. One with no free inode shows no room. Leaving out every store that answers `Full` was rejected: where all disks are small it would only take room away.

**Test.** `tests/bugs/cases/two-full-disks-halt-a-recovery`.
