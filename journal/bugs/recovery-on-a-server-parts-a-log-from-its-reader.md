# `recovery-on-a-server-parts-a-log-from-its-reader`

**Found by** a model that fixed [the same for `>`](recovery-on-a-server-parts-an-output-from-its-reader.md). 0.3.0 had it too, on a server that gives no leases, such as NFS. Where one does, as FUSE does, 0.3.0 cut the file in place, and the reader got all.

**Shows.** A job appends to a file on a server, and another process has it open to read. After a recovery the reader gets a part of the lines and a clean end. The job warns, and ends with status 0. The file at that name is right.

**Cause.** The name gets a new inode, since [a cut could lose another machine's line](rollback-on-a-server-cuts-a-file-that-others-append-to.md).

**Fix.** What the job appends from then on is appended to the old inode too (`tracker/echo.rs`). Undone lines that it writes again are passed over, so the reader gets just what the file has.
From the first line that differs it gets the new ones after the old. Nothing there is cut or written over, and no name changes again. See [the decision](../failures/readers-of-open-files.md).

| Option | Against it |
|---|---|
| Cut in place, as for `>` | It can lose a line that Linux keeps |
| Unlink the old inode, so that a reader on NFS gets `ESTALE` in place of a clean end | Lines that reach it after its copy are lost. A reader on the launcher's machine, or on FUSE, still gets a clean end |
| Halt if a reader is seen | A `tail -f` would cost a night's job, and other machines' readers cannot be seen |
| Hold the appends until a checkpoint, as for the script's `>>` | Logs would lag, and the job and its children must see the held bytes when they read the file |
| Leave the undone lines in the job's own file, and skip their repeats | It is right only if the program writes the same bytes again |

**What failed.** To do so whoever else appends. A server's client appends at the length that it knows, so ours went over 200 lines of another's, in `rollback-loses-a-line-appended-to-its-output-on-nfs`.
The reader of a log on a server that others append to as well therefore still gets a part, and a warning says so.

**Cost.** After a recovery those lines are written once more for each old inode, up to 200 ms later. That ends with a warning after 256 MiB, or a sixteenth of the free room, and when the launcher ends.
[A takeover still parts a reader](takeover-parts-an-output-from-its-reader.md) from a file that is not appended to.

**Test.** `tests/bugs/cases/recovery-on-a-server-parts-a-log-from-its-reader`.
