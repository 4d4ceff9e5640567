# `lost-machines-deleted-file-keeps-a-directory-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** on NFS, a program has a deleted file open in its scratch directory. The launcher's machine is lost, so the server keeps that file's .nfs name for good. The job goes on, closes the file, and cannot remove the directory, which its own listing shows as empty. The program fails. The kernel's real NFS 4 (Linux 6.1) gave the same ENOTEMPTY after a takeover from a paused launcher on another mount.

**Cause.** crates/origin/src/files/listing.rs:127 hides .nfs names, but crates/rollback/src/tracker/mod.rs:262 moves only set-aside names out of the way. No restore removes them. Read, and the control confirms it.

**Fix.** Hidden names that the program does not have open move up out of a directory that it removes, as what is set aside does.

**Test.** `tests/bugs/cases/lost-machines-deleted-file-keeps-a-directory-on-nfs`.
