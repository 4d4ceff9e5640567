# `recovery-on-a-server-parts-an-output-from-its-reader`

**Found by** a model that tested scripts against the last release. No release had it for `>`.

**Showed.** On a file server, a script that had its job's output open to read got 31 of 70 lines after a recovery, with status 0.

**Cause.** A `>` gets a new inode there, and kept the old one only for a process above the launcher that could write it.

**Fix.** Any descriptor that can be seen keeps the inode of a `>`. After `>>`, the parent's counts though it only reads, so standard output is held.

**What is left.** A reader on another machine, or of another user's, cannot be seen, and stays with the old inode. Natively it would get all. So does any reader of an appended file but the parent.
The warning says so, and it is a known issue. To halt for those that can be seen would lose a night's job to a `tail -f` on its log.
Never to give a `>` a new inode would serve every reader, and [could lose a line that another machine appends](rollback-on-a-server-cuts-a-redirection-that-the-script-holds.md). Neither was built.

**Test.** `tests/bugs/cases/recovery-on-a-server-parts-an-output-from-its-reader`.
