# `recovery-on-a-server-parts-an-output-from-its-reader`

**Found by** a model that tested scripts against the last release. No release had it for `>`.

**Showed.** On a file server, a script that had its job's output open to read got 31 of 70 lines after a recovery, with status 0.

**Cause.** A `>` got a new inode there, and kept the old one only for a process above the launcher that could write it.

**Fix.** A `>` keeps its inode, [even if no reader is seen](recovery-on-a-server-parts-an-output-from-an-unseen-reader.md). After `>>`, the parent's descriptor counts though it only reads, so standard output is held.

**What is left.** [Any other reader of a file that the job appends to](recovery-on-a-server-parts-a-log-from-its-reader.md).

**Test.** `tests/bugs/cases/recovery-on-a-server-parts-an-output-from-its-reader`.
