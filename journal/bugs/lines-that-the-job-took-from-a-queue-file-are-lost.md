# `lines-that-the-job-took-from-a-queue-file-are-lost`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** Another process appends orders to a file, under `flock`. The job takes the lock, prints the lines and empties the file, as with a mailbox. An order comes after a checkpoint, and the job takes it. A worker is killed. The output and the queue both go back, so the order is nowhere. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/ledger.rs:251. Old content is copied only before the job's first write ever. Later the checkpoint is taken to hold all that a write or a cut destroys, though others have added to the file since. Confirmed by the fix.

**Fix.** Before the job cuts or deletes a file that others have written since the last checkpoint, what goes is copied to the undo directory. A rollback sets that aside, and halts first if the job locks the file.

**Cost.** Room for those copies until the next checkpoint, and that halt.

**Test.** `tests/bugs/cases/lines-that-the-job-took-from-a-queue-file-are-lost`.
