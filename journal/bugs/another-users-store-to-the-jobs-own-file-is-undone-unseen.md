# `another-users-store-to-the-jobs-own-file-is-undone-unseen`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** [`another-users-store-is-undone-unseen`](another-users-store-is-undone-unseen.md), where the file is the job's own, others may write it, and the job maps it for writing.

**Cause.** A lease then shows only the job itself, and pages were compared in any case only if the file had another owner.

**Fix.** They also are if its group or others may write it.

**Cost.** [The same](another-users-store-to-a-large-mapping-is-undone-unseen.md), for such a file on tmpfs. On a disk it is synced once after each save, if the job then holds over 8 MiB. `umask 002` makes such files.
With 128 MiB on tmpfs, a tester's calls of `stat` fell from over 10,000 a second to 20. On ext4 they were about six times slower if the program wrote the file now and then (one run each).

**Test.** `tests/bugs/cases/another-users-store-to-the-jobs-own-file-is-undone-unseen`.
