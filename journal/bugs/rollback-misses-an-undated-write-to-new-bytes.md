# `rollback-misses-an-undated-write-to-new-bytes`

**Found by** a model that fixed its neighbours.

**Showed.** On a local disk, the job adds to its output after its checkpoint. Another process corrects a word there, and the file's length and times stay as they were. The recovery cuts the correction off, with no copy or warning.

**Cause.** What the job has added is not counted, and only the file's times would show the write.

**Open.** Two fixes are left to try. To copy every end that is cut, as on a server, would leave a copy and a warning after nearly every recovery of every job. To count added bytes too would read back and sum all output, and still copy beyond 256 MiB, for `>`, and after a child.

**Test.** `tests/bugs/cases/rollback-misses-an-undated-write-to-new-bytes`.
