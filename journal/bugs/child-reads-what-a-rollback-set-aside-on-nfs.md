# `child-reads-what-a-rollback-set-aside-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** on NFS, a program makes some bins, appends to them, and at its end runs `sort bins/* >result`. No other process touches them. One worker is killed after a checkpoint. The rollback leaves each bin's old content beside it, as tessellate-set-aside-*-old, and the command takes those too. The status is 0, and the result has 100 lines for 60. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs. A script's next step would meet those files too.

**Cause.** crates/rollback/src/restore/shorten.rs:63. NFS gives no lease, so every appended file counts as in use, and sharers.rs:195 links the old inode into the same directory. Only the program's own listings hide that name (crates/origin/src/files/listing.rs:127). Confirmed by the files and the warnings.

**Fix.** If nothing shows that another process uses the file, its old inode goes to the job's directory, or else gets a name with a dot.

**Cost.** What is known to be others' is still set aside in plain view.

**Test.** `tests/bugs/cases/child-reads-what-a-rollback-set-aside-on-nfs`.
