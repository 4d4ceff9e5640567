# takeover-strands-others-appends

**Showed.** After a takeover from a paused launcher, all that another process appended to a file of the job's was lost.

**Cause.** The file got a new inode, since the old launcher might wake inside a `write`.

**Fix.** If another process on this machine has the file open to write, the old launcher is killed, and the file keeps its inode. If that launcher is on another machine,
and others have the file open here or have appended to it, the old inode is kept as `tessellate-set-aside-*-old`.

**Test.** `tests/bugs/cases/takeover-strands-others-appends`.

**Cost.** Such a launcher ends by SIGKILL, and not with status 125.
