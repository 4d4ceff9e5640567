# `rerun-destroys-new-input-that-it-rewrites`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program reads a file and writes its result over it, as `sort -o FILE FILE` does. It is stopped part way. New data is moved to that name, and the command is given again. It should be refused, or work on the new data. It overwrites the new data with the old, and ends with status 0 and the old answer. The new data is in no file any more, but for any end beyond the old length. If the program updates the file in place without emptying it, the blocks are set aside, but the status is still 0 with the old answer.

**Cause.** an input is forgotten at the first cut after the job has written it (crates/identity/src/lib.rs:231-232). A file that the job emptied is taken for its own, so nothing is spared (crates/rollback/src/restore/wanted.rs:64), even though the name now has another inode and the job was not running. Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rerun-destroys-new-input-that-it-rewrites`.
