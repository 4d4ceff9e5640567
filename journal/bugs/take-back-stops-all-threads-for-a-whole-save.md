# `take-back-stops-all-threads-for-a-whole-save`

**Found by** a review, a run on machines or a lead.

**Showed.** four nodes have links of 12 MB/s, and the program keeps rewriting its heap. An ordinary checkpoint takes seconds, and stops it for a moment. One node is lost, and comes back. Nobody asks for it, but to take it back the job stops every thread for a whole save, and only then changes its epoch. On 32 machines with 158 GB, each of three take-backs stopped 1,024 threads for 43 to 55 s, to gain a 32nd. A fault in one of them lost that save too. So it is for `join`, `drain`, a warned node and a slow one.

**Cause.** crates/launcher/src/epoch/rounds/take.rs:79 holds the threads for any operation but a plain checkpoint, however much there is to save. Read, and the gap agrees. The first checkpoint of an epoch is always of the whole heap: see first-checkpoint-of-an-epoch-saves-everything.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/take-back-stops-all-threads-for-a-whole-save`.
