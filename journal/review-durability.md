# Attempts to break the fixes to durability

Tried: full disks with the stores, the undo directory and the output placed in other ways, and with other calls; a failed and a stuck disk beside the job;
output that is unreadable, another user's, in a locked directory, renamed over, replaced by a child, or in 3,000 files, each as a plain user and against 13fc655;
another process's sync on a file system that refuses writes late; a finished job's output deleted or changed.

Broke, and fixed: [five more ways to crowd the output out](bug-recovery-data-crowds-out-the-output.md), [an unrelated disk](bug-unrelated-disk-holds-up-the-job.md),
[a reused inode](bug-child-reuses-an-outputs-inode.md) and [another's sync](bug-others-sync-uses-up-a-write-error.md). The second and third were new.
By reading: a child that started while an abandoned checkpoint was syncing had its writes counted as synced. That is fixed too, without a test.

Broke, and open: `checkpoint-crowds-out-a-childs-output` and `finished-job-vouches-for-files-it-never-saw`.

No case of the group had its body changed.

## The fixes that came of that

Tried: a failed disk under the job's own output and under a child's, a device that refuses blocks late, a store's file system that changes size, another's sync just before the exit,
a child that replaces an output by a file, a device, a socket or a running program, and whether the program sees the process that syncs other disks.

Broke, and fixed: [the job's own output on a failed disk](bug-own-output-on-a-failed-disk-gets-status-0.md), which was new, and [another's sync at the exit](bug-others-sync-hides-a-write-error-at-exit.md).

Broke, and open: `childs-output-on-a-failed-disk-is-confirmed`, `late-write-error-of-a-child-is-unheard` and `resized-disk-hides-a-store`. All three are at 13fc655 too.
The first is the price of the fix for an unrelated disk. That fix stays, since without it one bad disk halts or hangs every job on the machine that runs a child.

Variants of the two fixes broke too, and are open: `output-after-a-removed-directory-is-confirmed` and `others-sync-hides-a-write-error-without-checkpoints`. Both are at 13fc655 too.
