# Attempts to break the fixes to durability

Tried: full disks with the stores, the undo directory and the output placed in other ways, and with other calls; a failed and a stuck disk beside the job;
output that is unreadable, another user's, in a locked directory, renamed over, replaced by a child, or in 3,000 files, each as a plain user and against 13fc655;
another process's sync on a file system that refuses writes late; a finished job's output deleted or changed.

Broke, and fixed: [five more ways to crowd the output out](bug-recovery-data-crowds-out-the-output.md), [an unrelated disk](bug-unrelated-disk-holds-up-the-job.md),
[a reused inode](bug-child-reuses-an-outputs-inode.md) and [another's sync](bug-others-sync-uses-up-a-write-error.md). The second and third were new.
By reading: a child that started while an abandoned checkpoint was syncing had its writes counted as synced. That is fixed too, without a test.

Broke, and open: `checkpoint-crowds-out-a-childs-output` and `finished-job-vouches-for-files-it-never-saw`.

No case of the group had its body changed.
