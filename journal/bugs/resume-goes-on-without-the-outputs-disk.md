# `resume-goes-on-without-the-outputs-disk`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job writes to a data disk. Its launcher is killed, as by a reboot, and `resume` runs before that disk is mounted again. It should halt. 1. The job had made data/project/out after its checkpoint. The rollback finds no such name, and takes it for undone. The disk is mounted a little later, the program appends its line again, and the status is 0. 2. The checkpoint holds data/out. It is made again in the bare mount point, with no warning, and finished there. The status is 0, and once the disk is mounted, data/out lacks its end.

**Cause.** The checkpoint lists the mounts, but `check_parents` (crates/rollback/src/restore/directories.rs:54) asks only about directories that are missing, and then does nothing. A mount point is never missing, and names that only the log has are not asked about. Confirmed by the fix.

**Fix.** The job halts before any change if it has a name below a mount point of the checkpoint's that is now an empty directory. A disk that was first mounted after the checkpoint is still not known.

**Cost.** A disk that is lost for good needs `--keep-new-files`.

**Test.** `tests/bugs/cases/resume-goes-on-without-the-outputs-disk`.
