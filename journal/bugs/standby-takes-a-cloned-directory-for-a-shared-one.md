# `standby-takes-a-cloned-directory-for-a-shared-one`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** The machines' disks are copies of one image, as in a cloud. The job's directory and output are shared. The working directory is a home that came with the image. The program adds up the files there, late in its run. The launching machine loses power. A node takes its own copy of that home for the same one, and takes over. The job should print "sum 6", or the node should decline. It prints "sum 0", and `status` says finished, with 0.

**Cause.** `Place::is_here` (crates/launcher/src/deputy.rs:72) compares only the inode number and the birth time. Copies of a disk agree in both. Confirmed by the control.

**Fix.** See `standby-answers-without-the-launchers-inputs`. Inodes are no longer compared.

**Cost.** A working directory on a second FUSE, 9p, virtiofs or BeeGFS mount is shown to be shared only if it can have an extended attribute.

**Test.** `tests/bugs/cases/standby-takes-a-cloned-directory-for-a-shared-one`.
