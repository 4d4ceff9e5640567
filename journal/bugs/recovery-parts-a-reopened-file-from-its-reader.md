# `recovery-parts-a-reopened-file-from-its-reader`

**Found by** a model that fixed [the same for a file that is still open](recovery-parts-a-new-file-from-its-reader.md). Every release had it.

**Showed.** A process had opened a new file that the job had closed. After a recovery the job made it again and added to it, and the reader missed that, with status 0.

**Cause.** The rollback removed the file. To use its inode again would empty a finished file under whoever is reading it.

**Fix.** The job halts as it opens the new file again to write, if that reader still has the old one. See [the decision](../failures/readers-of-open-files.md).

**Test.** `tests/bugs/cases/recovery-parts-a-reopened-file-from-its-reader`.
