# `hidden-name-on-fuse-loses-the-job`

**Found by** a test of files and streams.

**Showed.** The job works on a libfuse mount, such as bindfs, sshfs or mergerfs. It has an unlinked temporary file open in `out.tmp`, and renames that directory to `out`. A checkpoint is committed, and a node is killed. The job halts: "cannot recover: restoring .../out/.fuse_hidden0000000300000001: No such file or directory". `resume` mostly fails too. After a plain stop the same command halts alike, and offers only `remove`. If the program only lists that directory, the same command is refused.

**Cause.** hostfs/src/reserved.rs:23. `is_silly_name` knows only NFS's `.nfsXXXX`, and not libfuse's `.fuse_hiddenXXXX`. So `will_move` (rollback/src/tracker/renaming.rs) takes the hidden name for one of the job's, and it goes when the launcher closes the file. Read, and confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/hidden-name-on-fuse-loses-the-job`.
