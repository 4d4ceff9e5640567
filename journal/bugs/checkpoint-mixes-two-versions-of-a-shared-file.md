# `checkpoint-mixes-two-versions-of-a-shared-file`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job adds rows to an SQLite database of 1 MB. Between two checkpoints another process commits a transfer of 500 between two accounts, under SQLite's locks. The job adds a row, a checkpoint is confirmed, and the job is stopped. Nobody touches the file after that. `resume` rewrites it to a state that it never had: the debit stays and the credit is gone. The job prints a total of 1999500 for 2000000, with status 0. So it is whether the job made the file (no warning) or it is older (blocks are set aside, but the answer is as wrong).

**Cause.** crates/rollback/src/file/saving.rs:100. A checkpoint saves only the 256 KiB blocks that the job itself has dirtied, and takes the rest from the last one (crates/rollback/src/tracker/cut.rs:94). Nothing notices that another wrote in between. So the image has the other's bytes in the job's blocks and not in the rest, and the restore patches the file to that image. Confirmed by the fix.

**Fix.** A checkpoint reads all of a file if another has been seen to write it, or could have unseen. It fails if another overwrites the file while it is being saved. See [the design](../failures/files-beside-others.md).

**Cost.** Each checkpoint reads the whole of a file that the job has written since the last, if that is locked, mapped directly, older and edited in place, or on a network file system. Only changed blocks are stored.

**Test.** `tests/bugs/cases/checkpoint-mixes-two-versions-of-a-shared-file`.
