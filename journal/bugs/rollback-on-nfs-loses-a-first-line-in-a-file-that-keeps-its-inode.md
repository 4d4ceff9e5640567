# `rollback-on-nfs-loses-a-first-line-in-a-file-that-keeps-its-inode`

**Found by** a model that fixed its neighbours, and listed it with no case.

**Showed.** A job's standard output is on a file server, and was given with `>`, or has another link. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.

**Cause.** The file is cut once it has stood still for 200 ms, and a line can come between that look and the cut.

**Open.** No call cuts a file only if it has not grown, and NFS has no lease and takes out no range. A new inode would part the file from its other links, or from whoever holds it. To halt in place of the cut was built. This case then held, but an ordinary recovery was lost, in [`linked-appended-file-halts-a-recovery-on-nfs`](linked-appended-file-halts-a-recovery-on-nfs.md). A new inode for a `>` that only the job holds is left to try.

**Test.** `tests/bugs/cases/rollback-on-nfs-loses-a-first-line-in-a-file-that-keeps-its-inode`.
