# `recovery-on-a-server-parts-an-output-from-an-unseen-reader`

**Found by** a model that fixed [its neighbour](recovery-on-a-server-parts-an-output-from-its-reader.md). No release had it.

**Showed.** A process on another machine, or of another user's, had a job's `>` open to read. After a recovery it got only a part, with status 0.

**Cause.** On a server the file got a new inode, unless a process was seen to have it open.

**Fix.** It always keeps its inode. See [the decision](../failures/files-on-servers.md).

**Cost.** [A line that another machine appends in the instant of the cut](rollback-on-a-server-cuts-a-redirection-that-the-script-holds.md) is lost, as it is natively.

**Test.** `tests/bugs/cases/recovery-on-a-server-parts-an-output-from-an-unseen-reader`.
