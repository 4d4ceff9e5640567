# `rollback-proves-no-end-to-be-its-own`

**Found by** the model that fixed [its neighbour](rollback-misses-an-undated-write-to-new-bytes.md).

**Showed.** The same loss in a file that the job has made since its checkpoint, in one that it appends to, and in standard output, also with a new launcher.

**Fix.** The [sum of the end](../failures/sums-of-ends.md). The case also holds that a job whose files are its own leaves no copy, however it writes them.

**Test.** `tests/bugs/cases/rollback-proves-no-end-to-be-its-own`.
