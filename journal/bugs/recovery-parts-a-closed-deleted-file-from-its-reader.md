# `recovery-parts-a-closed-deleted-file-from-its-reader`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Another user's process reads a file that the job has deleted. After a recovery the job has a copy, so the reader keeps undone lines and never gets later ones.

**Cause.** There were four. The launcher had no way to a file that the job had closed since its checkpoint. It forgot the way to an open one after a first recovery. A file that both had appended to went on in a copy. So did any appended one on a file system that takes out no range.

**Fix.** As the job closes such a file, the launcher asks for a lease. If that is refused, somebody has the file open, and the launcher keeps a way to it until the next commit. To keep one for every file would hold the room of each scratch file, and a disk could fill where natively it does not.

If both have appended, the job halts. If only the job has, the file is cut in its own inode.

**Cost.** That halt. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/recovery-parts-a-closed-deleted-file-from-its-reader`.
