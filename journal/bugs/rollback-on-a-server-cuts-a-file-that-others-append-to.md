# `rollback-on-a-server-cuts-a-file-that-others-append-to`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job appends to a file on a server, and another machine's first line arrives just before a rollback's cut. It is in no file.

**Cause.** A file that had to keep its inode was cut once it had stood still for 200 ms. Where the server gave a lease, as FUSE does, that was believed, though it holds on one machine only.

**Fix.** No lease is believed on a server, so the name gets a new inode. Standard output that the parent has by any descriptor is held. Any other file that must keep its inode halts the job. See [the decision](../failures/files-on-servers.md).

**Cost.** That halt. `resume --keep-new-files` makes the cut.

**Test.** `tests/bugs/cases/rollback-on-a-server-cuts-a-file-that-others-append-to`.
