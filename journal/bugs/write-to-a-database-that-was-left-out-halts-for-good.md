# `write-to-a-database-that-was-left-out-halts-for-good`

**Found by** a model that read the code.

**Showed.** Another process keeps writing a locked file of the job's while a checkpoint saves it, and then stops. The job writes to it again. A worker is killed, and the job must start afresh.

**Cause.** The checkpoint did without the file, and nothing kept its content before the job's next write.

**Fix.** A file that a committed checkpoint did without is copied to the undo directory before the job's next write.

**Test.** `tests/bugs/cases/write-to-a-database-that-was-left-out-halts-for-good`.

**Cost.** That copy. A write between the cut and its commit still cannot be undone.
