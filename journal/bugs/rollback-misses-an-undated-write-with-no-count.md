# `rollback-misses-an-undated-write-with-no-count`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** On a local disk, the job writes over its output more than is counted. Another process corrects a word further on, and the file's times stay as they were. The recovery undoes the correction, with no copy or warning.

**Cause.** A lost count asked for a copy only on a server. A local file's times were trusted, though they miss a write within one tick of the job's, and some stores.

**Fix.** With no count, the blocks that go back are copied on any file system. See [the decision](../failures/files-on-servers.md).

**Cost.** A copy and a warning at each rollback of an output that is mapped, was given, or is written over by more than 256 MiB. With no room for the copy the job halts.

**Test.** `tests/bugs/cases/rollback-misses-an-undated-write-with-no-count`.
