# `rollback-misses-a-write-beside-the-jobs-own`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** On a file server, the job writes over a part of its output, and another process corrects a word further on. The recovery undoes the correction without a word. So it does to a table that both lock, if the other's write leaves the time as it was.

**Cause.** In a file that the job had written over since its checkpoint, only the length and time showed others' writes.

**Fix.** Each overwrite of the job's changes a sum over the file's old bytes by a known amount, which is noted (`log/front.rs`). A rollback compares that with the blocks that differ from the checkpoint. Any other change is another's, even one that the job has written over since.

The count is not kept beyond 256 MiB of overwrites in one file between two checkpoints, for a write of over 16 MiB, for a file that is mapped or was given open, after a child, across a checkpoint that was not committed, or for a launcher on another machine. There the length and time decide, as before. To count without bound would read and hash all that a program rewrites, twice.

The first version left a note standing after a cut that was not committed, and so took the job's later writes for another's. `rollback/model.rs` in the origin's tests found that.

**Cost.** Two reads and two small writes for each such overwrite. A rollback reads the file once more.

**Test.** `tests/bugs/cases/rollback-misses-a-write-beside-the-jobs-own`.
