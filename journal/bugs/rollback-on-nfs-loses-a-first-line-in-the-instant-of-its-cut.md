# `rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job's standard output is on a file server, and nobody else has appended to it. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.

**Cause.** NFS has no lease, and no call that cuts a file only if it has not grown.

**Fix.** A file that was given with `>>` is never cut there. Its name gets a new inode, and the old one is kept, unless the script has it open or it has other links. Those, and a file that was given with `>`, still have the instant.

**Cost.** Each rollback copies that output, and leaves the old one, in the job's directory or under a name with a dot.

**Test.** `tests/bugs/cases/rollback-on-nfs-loses-a-first-line-in-the-instant-of-its-cut`.
