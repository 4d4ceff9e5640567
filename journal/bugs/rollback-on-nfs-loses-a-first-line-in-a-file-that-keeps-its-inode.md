# `rollback-on-nfs-loses-a-first-line-in-a-file-that-keeps-its-inode`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** A job's standard output is on a file server, and was given with `>`, or has another link. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.

**Cause.** The file is cut once it has stood still for 200 ms, and a line can come between that look and the cut.

**Fix.** No call cuts a file only if it has not grown, so it is not cut. A `>>` with other links is held until a checkpoint. See [the decision](../failures/files-on-servers.md).
The other ways in are [`rollback-on-a-server-cuts-a-file-that-others-append-to`](rollback-on-a-server-cuts-a-file-that-others-append-to.md), and [a `>`, which is a limit](rollback-on-a-server-cuts-a-redirection-that-the-script-holds.md).

**Cost.** That output comes later.

**Test.** `tests/bugs/cases/rollback-on-nfs-loses-a-first-line-in-a-file-that-keeps-its-inode`.
