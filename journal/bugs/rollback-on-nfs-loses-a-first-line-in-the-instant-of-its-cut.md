# `rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job's standard output is on a file server, and nobody else has appended to it. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.

**Cause.** NFS has no lease, and no call that cuts a file only if it has not grown.

**Open.** A new inode at every rollback would keep it, at the price of a second copy of every output.

**Test.** `tests/bugs/cases/rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut`.
