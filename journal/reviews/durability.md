# Attempts to break the fixes to durability

Tried: full disks with the stores, the undo directory and the output placed in other ways, and with other calls; a failed and a stuck disk beside the job;
output that is unreadable, another user's, in a locked directory, renamed over, replaced by a child, or in 3,000 files, each as a plain user and against 13fc655;
another process's sync on a file system that refuses writes late; a finished job's output deleted or changed.

Broke, and fixed: [five more ways to crowd the output out](../bugs/recovery-data-crowds-out-the-output.md), [an unrelated disk](../bugs/unrelated-disk-holds-up-the-job.md),
[a reused inode](../bugs/child-reuses-an-outputs-inode.md) and [another's sync](../bugs/others-sync-uses-up-a-write-error.md). The second and third were new.
By reading: a child that started while an abandoned checkpoint was syncing had its writes counted as synced. That is fixed too, without a test.

Broke, and open: `checkpoint-crowds-out-a-childs-output` and `finished-job-vouches-for-files-it-never-saw`.

No case of the group had its body changed.

## The fixes that came of that

Tried: a failed disk under the job's own output and under a child's, a device that refuses blocks late, a store's file system that changes size, another's sync just before the exit,
a child that replaces an output by a file, a device, a socket or a running program, and whether the program sees the process that syncs other disks.

Broke, and fixed: [the job's own output on a failed disk](../bugs/own-output-on-a-failed-disk-gets-status-0.md), which was new, and [another's sync at the exit](../bugs/others-sync-hides-a-write-error-at-exit.md).

Broke, and open: `childs-output-on-a-failed-disk-is-confirmed`, `late-write-error-of-a-child-is-unheard` and `resized-disk-hides-a-store`. All three are at 13fc655 too.
The first is the price of the fix for an unrelated disk. That fix stays, since without it one bad disk halts or hangs every job on the machine that runs a child.

Variants of the two fixes broke too, and are open: `output-after-a-removed-directory-is-confirmed` and `others-sync-hides-a-write-error-without-checkpoints`. Both are at 13fc655 too.

## The fixes for children's writes and finished jobs

Tried: a child's output that is a FIFO, sparse at 1 TiB, unreadable, in a locked directory, too deep to name, linked, renamed, unpacked or compressed, with `make` and Python, also as a plain user;
a nearly full disk under the job's directory; another's failed write before the job; 1.5 GB of others' unwritten pages at the exit, which cost under 0.2 s here; a kill while the last output is released.

Broke, and fixed: [a disk that no child uses](../bugs/child-halts-for-a-disk-it-never-uses.md) and [held output that never came](../bugs/unfollowed-child-strands-held-output.md), which were new,
and [output on a removable disk](../bugs/childs-output-on-a-removable-disk-is-unseen.md).

Broke, and open: `old-write-error-halts-a-job`, which is new. Its fixes stay, since a needless halt after a disk's error is better than status 0 over lost output.

Left as it is: `resume` checks no directories or symbolic links, and a file that a child only opened to write is read whole at the exit.

The nine older cases lost only their lines on the cause. The six new ones wait for events, but for one whose limit can only make it hold. Each disk that a test breaks or freezes is in a mount namespace of its own, so no other job meets it.

## The fixes that came of that

Read, and their cases run: the three above, the observer's letting go, the second look at a direct mapping and the order of its locks, the probe of disks before a cut, MUNGE's included settings, and the logs' releases and warnings.
Tried: ten ways for a child to reach a full disk; nameless files; `su`, `strace` and `SIGSTOP` beside a pipeline that waits.

Broke, and fixed: [a write by a path that is not followed](../bugs/child-is-crowded-out-behind-an-unfollowed-path.md), which was new.

Left as it is: after a set-user-id program has run, a process that was already waiting in a call such as `read` stays traced until that ends, so no debugger can attach to it meanwhile.

The three tests of an old directory had lost their bound of 5 s on the reports to the witnesses. They now also need two reports to come that close together.

## Syncs of whole disks

Tried: syncs that take 40 s, and a disk on which another process keeps 2 GB unwritten. No node or lease was lost meanwhile.

Broke, and fixed: [the wait before a first write or child](../bugs/first-write-waits-for-others-data.md), which was new.

Left as it is: a checkpoint that saves a file on a local disk waits for all that is unwritten there, while the threads run. A stop took 2.4 s, not 0.2 s. One that outlasts a time limit leaves the
checkpoint before it, and a `drain` fails after 34 s. Without that sync a checkpoint may hold a lost write. Network file systems are not synced for this.

## Copies of finished output

Tried: `2>&1`, `>>`, Slurm's log, 1.5 GB of output, a quota on an imitated NFS at 26 sizes around that of the copy, a refill that is killed or finds no room, and a directory that is used again.

Broke, and fixed: [last night's output](../bugs/resume-puts-back-an-earlier-jobs-output.md), which was new.

Left as it is: a quota may not show as a lack of free room, so the copy can fill it for a moment. Where the copy fitted to the last block, the exit could not be recorded: the job warned, and gave its status
and whole output. A refill that is cut short needs `>` again, since `>>` finds the file neither empty nor whole. The part of a copy that a killed launcher leaves stays until the job ends.

A second review killed the launcher at 67 of its last calls, with a checkpoint and without, and then ran `resume >out`. The output was whole unless the copy had already gone, and then the status was 125.
It also tried a user who is not root, a damaged copy, `ulimit -f`, and a directory with 0 to 64 KiB free.

Broke, and fixed: [the limit on a file's size, and the record's last block](../bugs/copy-of-output-kills-the-launcher.md). Found, and open: `finished-job-leaves-another-output-file-empty`.

Left as it is: output that its owner may not read has no copy. A standby that only sees the job end leaves a lost launcher's copy, since that launcher's caller may still need it.
So until a `resume` or `remove`, that job's output can be put back, also for a later `run` that failed before it began.
