# `recovery-on-a-server-parts-a-log-from-its-reader`

**Found by** a model that fixed [the same for `>`](recovery-on-a-server-parts-an-output-from-its-reader.md). 0.3.0 had it too, on a server that gives no leases, such as NFS. Where one does, as FUSE does, 0.3.0 cut the file in place, and the reader got all.

**Shows.** A job appends to a file on a server, and another process has it open to read. After a recovery the reader gets a part of the lines and a clean end. The job warns, and ends with status 0. The file at that name is right.

**Cause.** The name gets a new inode, since [a cut could lose another machine's line](rollback-on-a-server-cuts-a-file-that-others-append-to.md).

**A limit.** Natively the same failure gives that reader a part and a clean end, and a second run gives it lines twice, with status 0:
[`natively-a-failure-wrongs-the-reader-of-an-open-file`](natively-a-failure-wrongs-the-reader-of-an-open-file.md). See [the decision](../failures/readers-of-open-files.md). Each cure has a victim:

| Option | Against it |
|---|---|
| Cut in place, as for `>` | It can lose a line that Linux keeps |
| Unlink the old inode, so that a reader on NFS gets `ESTALE` in place of a clean end | Lines that reach it after its copy are lost. A reader on the launcher's machine, or on FUSE, still gets a clean end |
| Halt if a reader is seen | A `tail -f` would cost a night's job, and other machines' readers cannot be seen |
| Hold the appends until a checkpoint, as for the script's `>>`, so that nothing is ever cut | It serves every reader and appender. But logs would lag, and the job and its children must see the held bytes when they read the file |
| Leave the undone lines, and skip their repeats | It is right only if the program writes the same bytes again |

**Test.** `tests/bugs/cases/recovery-on-a-server-parts-a-log-from-its-reader`.
