# `second-recovery-parts-a-new-file-from-its-reader`

**Found by** a model that tested the new work, and wrote none of it. Every release lost that reader at the first recovery.

**Showed.** A reader kept its file through one recovery. A second, before the next checkpoint, left it with a part, and the job ended with status 0.

**Cause.** A name that the job has made twice [keeps no inode](../failures/readers-of-open-files.md). The undone making was counted too.

**Fix.** Only the makings of one epoch count.

**Test.** `tests/bugs/cases/second-recovery-parts-a-new-file-from-its-reader`.
