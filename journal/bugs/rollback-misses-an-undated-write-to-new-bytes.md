# `rollback-misses-an-undated-write-to-new-bytes`

**Found by** a model that fixed its neighbours.

**Showed.** On a local disk, the job adds to its output after its checkpoint. Another process corrects a word there, and the file's length and times stay as they were. The recovery cuts the correction off, with no copy or warning.

**Cause.** What the job has added was not counted, and only the file's times would show the write.

**Fix.** The job keeps a [sum of what it adds](../failures/sums-of-ends.md). An end that lacks that sum is copied before it is cut.

**Test.** `tests/bugs/cases/rollback-misses-an-undated-write-to-new-bytes`.
