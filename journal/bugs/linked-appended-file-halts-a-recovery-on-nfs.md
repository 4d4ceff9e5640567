# `linked-appended-file-halts-a-recovery-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** on NFS, a program appends to a file that has a second hard link, as after `cp -al`. No other process has it open, and there is no other launcher. One worker is killed. The job halts: "its end cannot be taken off while others may be appending: it has other hard links ...; start afresh". The kernel's real NFS 4.2 (Linux 6.1) gave the same.

**Cause.** crates/rollback/src/restore/shorten.rs:63. With no lease the file counts as in use, and `replace_file_in_use` cannot give a linked file a new inode. Confirmed by the message.

**Fix.** The file was first cut in place once it had stood still for 200 ms, which [could lose another's line](rollback-on-a-server-cuts-a-file-that-others-append-to.md). Now the job halts with the file unchanged, and `resume --keep-new-files` makes that cut.

**Test.** `tests/bugs/cases/linked-appended-file-halts-a-recovery-on-nfs`.
