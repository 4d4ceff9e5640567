# `take-back-stops-all-threads-for-a-whole-save`

**Found by** a run on 32 machines, or a review.

**Showed.** Four nodes have links of 12 MB/s, and the program keeps rewriting its heap. An ordinary checkpoint takes seconds, and stops it for a moment. One node is lost, and comes back. Nobody asks for it, but to take it back the job stops every thread for a whole save, and only then changes its epoch. On 32 machines with 158 GB, each of three take-backs stopped 1,024 threads for 43 to 55 s, to gain a 32nd. A fault in one of them lost that save too. So it is for `join`, `drain`, a warned node and a slow one.

**Cause.** crates/launcher/src/epoch/rounds/take.rs:79 holds the threads for any operation but a plain checkpoint, however much there is to save. Read, and the gap agrees. The first checkpoint of an epoch is always of the whole heap: see first-checkpoint-of-an-epoch-saves-everything.

**Fix.** Whether to hold the threads is decided at each cut, from its size and the last round's pace (`crates/launcher/src/epoch/rounds/chase.rs`). They run on while each round is a quarter smaller than the last, and are held for about half a second's worth. If the rest does not shrink they are held for it. But a returning node then waits until its absence has cost that much, if that is over 5 s.

**What failed.** At first the rounds did not shrink: each left the last half dead, and so saved the other half too. Later rounds now leave that to the next ordinary checkpoint.

**Not chosen.** Going on from a checkpoint that was saved while threads ran loses just as much time, and undoes work, which a job with sockets or children may not survive.

**Cost.** The change comes later: by up to four saves if the rounds shrink slowly, and by one if they do not shrink. A warned node that goes meanwhile costs the work since the last round. On small disks the rounds must still clear dead data away, and may then not shrink.

**Test.** `tests/bugs/cases/take-back-stops-all-threads-for-a-whole-save`.
