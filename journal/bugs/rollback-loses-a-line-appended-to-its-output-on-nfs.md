# `rollback-loses-a-line-appended-to-its-output-on-nfs`

**Found by** a model that read the code.

**Showed.** On a network file system, another process keeps appending to the file that the job was given with `>>`. A worker is killed. Some of its lines are in no file.

**Cause.** With no lease to be had there, the file was simply cut.

**Fix.** If others have appended to it, the name gets a new inode and the old one is kept. Otherwise it is cut only after it has stood still for 200 ms.

**Test.** `tests/bugs/cases/rollback-loses-a-line-appended-to-its-output-on-nfs`.

**Cost.** A line could still be lost in the instant between that look and the cut: see [the later fix](rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut.md).
