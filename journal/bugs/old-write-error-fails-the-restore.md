# An old write error failed a restore

**Showed.** A network file system had refused writes after the checkpoint. Once there was room, each `resume` halted with that error, one
file further on.

**Cause.** Files had just begun to go back in their own inodes, and Linux keeps a failed write's error there until a sync reports it.

**Fix.** On a file system that may have a server, a restore first syncs the file, ignores the result, and drops what is cached of it.

**Test.** `tests/bugs/cases/old-write-error-fails-the-restore`.

**Cost.** Writes that are about to be undone are sent to the server first.
