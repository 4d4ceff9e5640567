# `first-checkpoint-of-an-epoch-saves-everything`

**Found by** a review, a run on machines or a lead.

**Showed.** a heap of 320 MiB on four nodes hardly changes, and is saved twice. Then one worker is killed. The next checkpoint should be as small as the second, but writes the whole heap again, though the stores have all of it and three nodes were not hurt. So it is after a drain, a join and a resume. On 32 machines it was 158 GB and 43 s, two short rounds after the last checkpoint. Until that save is committed the job has no new checkpoint, so faults that come closer together than one whole save stop all progress.

**Cause.** crates/launcher/src/epoch/rounds/mod.rs:103 begins each epoch with `base: None`, and a new worker's `last_saved` (crates/worker/src/checkpoint/mod.rs:94) is empty. crates/worker/src/checkpoint/load.rs:109 installs pages as if they had just been written. Read, and the bytes agree.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/first-checkpoint-of-an-epoch-saves-everything`.
