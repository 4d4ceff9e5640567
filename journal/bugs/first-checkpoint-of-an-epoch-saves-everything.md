# `first-checkpoint-of-an-epoch-saves-everything`

**Found by** a run on 32 machines, or a review.

**Showed.** A heap of 320 MiB on four nodes hardly changes, and is saved twice. Then one worker is killed. The next checkpoint should be as small as the second, but writes the whole heap again, though the stores have all of it and three nodes were not hurt. So it is after a drain, a join and a resume. On 32 machines it was 158 GB and 43 s, two short rounds after the last checkpoint. Until that save is committed the job has no new checkpoint, so faults that come closer together than one whole save stop all progress.

**Cause.** crates/launcher/src/epoch/rounds/mod.rs:103 begins each epoch with `base: None`, and a new worker's `last_saved` (crates/worker/src/checkpoint/mod.rs:94) is empty. crates/worker/src/checkpoint/load.rs:109 installs pages as if they had just been written. Read, and the bytes agree.

**Fix.** Loading notes a sum of each page, and the first checkpoint writes only the pages that differ. So does the one after a failed attempt, which also used to save everything. See [Saving what has changed](../failures/saving-what-changed.md).

**Cost.** Loading hashes each page once more, and that checkpoint still copies and hashes them all. A lost node's part that was shared out is written again.

**Test.** `tests/bugs/cases/first-checkpoint-of-an-epoch-saves-everything`. The simulator has the seeded bugs `older-base-taken-for-the-last-cut` and `uncommitted-base`.
