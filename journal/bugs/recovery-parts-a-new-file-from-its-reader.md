# `recovery-parts-a-new-file-from-its-reader`

**Found by** a model that looked for the kin of [the same on a server](recovery-on-a-server-parts-a-log-from-its-reader.md). Every release had it.

**Showed.** A process had opened a file that the job had made since its checkpoint. After a recovery it read a part of the lines, and the job ended with status 0.

**Cause.** The rollback removed the file, and the job made another.

**Fix.** The file is put by, and the job gets the same inode when it makes the name again. See [the decision](../failures/readers-of-open-files.md).

**Test.** `tests/bugs/cases/recovery-parts-a-new-file-from-its-reader`.
