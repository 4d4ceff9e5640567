# `removed-scratch-directory-halts-a-job-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** on NFS, a program writes its first file in a scratch directory, runs a command, and removes that directory. Nothing fails. The job halts at its end, or at its next checkpoint: "a write to the file system of DIR has failed ...: Stale file handle". So it does if the command removes it. Such a program can never finish there. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 3 of 3 runs: at the end, at a checkpoint, and after `rm -r`.

**Cause.** crates/rollback/src/output/mod.rs:272. The listener for a device is the first directory that the job used there. After the sync it is asked for its device number, which NFS refuses once it is removed, and that error is taken for a lost write. Read, and the message fits only that line and the sync itself.

**Fix.** Only the sync's own error counts as a lost write. The device's number is known already.

**Cost.** None.

**Test.** `tests/bugs/cases/removed-scratch-directory-halts-a-job-on-nfs`.
