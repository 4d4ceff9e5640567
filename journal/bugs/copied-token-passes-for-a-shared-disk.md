# `copied-token-passes-for-a-shared-disk`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** an argument names a directory on the launching machine's own disk, as /scratch/ref. While the job runs, its user stages that directory on the nodes' disks with `cp -a`, as `rsync -aX` would. The launcher's machine is lost. A node takes its whole disk for the launcher's, reads its own stale file in another directory there, and ends with 0.

**Cause.** the token is an extended attribute, which a copy keeps. `Tokens::found` (crates/hostfs/src/world/token.rs:36) compares only its value. Read, and the control confirms it.

**Fix.** A token counts only in a directory with the same time of birth, or the same inode number where either machine is shown none.

**Test.** `tests/bugs/cases/copied-token-passes-for-a-shared-disk`.

**Cost.** No node takes over on a file system that shows machines neither alike.
