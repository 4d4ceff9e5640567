# `child-cannot-remove-an-input-that-we-hash-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** on NFS, a program reads the head of a large staged input, closes it, and runs `rm -r` on its directory. Natively that works. Here `rm` fails with "Directory not empty", and so does the program. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs. A small input, or one that the program had read through, did not show it.

**Cause.** the hasher has the file open (crates/rollback/src/tracker/hasher.rs, `open_piece`), so NFS only hides it. The program's own `unlink` waits for that (tracker/renaming.rs:117), but a child's does not (crates/origin/src/files/observed.rs:126). Read, and the control confirms it.

**Fix.** A traced child that is about to change the input being hashed waits until we have closed it, and hashing pauses for a second.

**Test.** `tests/bugs/cases/child-cannot-remove-an-input-that-we-hash-on-nfs`.
