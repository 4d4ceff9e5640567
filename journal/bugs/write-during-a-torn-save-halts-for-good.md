# `write-during-a-torn-save-halts-for-good`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Another process writes a locked file of the job's while a checkpoint saves it, and stops. The job writes to it before the commit. A worker is killed, and the job must start afresh.

**Cause.** A file that a checkpoint left out was copied before the job's next write only once that checkpoint had been committed.

**Fix.** It is copied as soon as the save is known to be torn. The record (`Deed::LeftOut`) counts only in a return to that checkpoint, so an earlier one still knows of others' writes. If the job writes first and others afterwards, both have changed the file, and the job halts as before.

**Cost.** A copy of the file in the undo directory.

**Test.** `tests/bugs/cases/write-during-a-torn-save-halts-for-good`.
