# A rollback deleted others' files that had passed through a new directory

**Showed.** Another process put files in a directory that the job had made or renamed since its checkpoint. Those that the job moved out or deleted were gone after a
rollback, and one that it appended to got its line twice.

**Cause.** Names under a directory that was not there at the cut were dropped from the plan, and their files with them.

**Fix.** Such a file goes back with a directory that is moved back, and otherwise is set aside, as it was before the job changed it (`restore/adrift.rs`).
Once a child has run, that is taken to have made any that is newer than the checkpoint.

**Test.** `tests/bugs/cases/rollback-deletes-others-file-from-new-directory`.
