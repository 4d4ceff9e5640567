# `write-during-a-torn-save-halts-for-good`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Another process writes a locked file of the job's while a checkpoint saves it, and stops. The job writes to it before the commit. A worker is killed, and the job must start afresh.

**Cause.** A file that a checkpoint left out was copied before the job's next write only once that checkpoint had been committed.

**Fix.** It is copied as soon as the save is known to be torn. The record (`Deed::LeftOut`) counts only in a return to that checkpoint, so an earlier one still knows of others' writes. If the job writes first and others afterwards, both have changed the file, and the job halts as before.

**Cost.** A copy of the file in the undo directory.

**Test.** `tests/bugs/cases/write-during-a-torn-save-halts-for-good`.

Its first form watched the job's directory grow, and then paused a worker to hold up the commit. On a quiet machine the commit won that race five times running, and the case gave no verdict. It now holds the commit itself, at the record's `link`, with a preloaded library. Its demands are the same. It showed the bug in 3 of 3 runs with the fix taken out, and held in 15 of 15 with it.
