# What we assumed of other software

A model compared ten assumptions in 0.3.0 with the sources of Linux, Slurm and etcd, and ran nothing. Six seemed false. This page has the five about kernels, syncs and Slurm, each of which was then confirmed.
Linux's source here is Debian's `linux-source-6.1`, 6.1.197-1. The cases ran on Linux 7.3, and each fails on 0.3.0.

| We assumed | How it was checked | Case |
|---|---|---|
| Only 6.x kernels can lose a store | The stable trees' logs, below. The case only shows the nodes a version | `vendors-kernel-is-judged-by-the-wrong-number` |
| `squeue --steps` lists our steps | In a real Slurm 22.05 with `SQUEUE_PARTITION` set, it lists none and gives 0. A hidden partition and a step manager were not tried | `hidden-steps-make-a-node-cancel-a-takeover` |
| `syncfs` makes FUSE's files last | `fuse_sync_fs` returns at once unless `sync_fs` is set, which only virtiofs does in 6.1. A mock server was asked for no sync | `fuse-is-never-asked-to-sync` |
| `syncfs` tells of failed writes on overlayfs | `syncfs` asks only the overlay's own superblock for errors. Over a failing loop device, four kinds of job gave 0 | `overlay-hides-a-failed-write` |
| NFS tells of failed writes at `close` | Under a write delegation `nfs4_file_flush` only calls `filemap_fdatawrite`. The case is a mock, and no real server was tried | `delegated-close-hides-a-failed-write` |

The four that held were not checked again: inotify sees deletions on its own machine, tracing must end before a set-user-id program, and what we ask of `srun` and of etcd. etcd's limits are in `docs/failures.md`.

## Kernels

| Series | "Only trim the mm_cpumask once a second" | "Fix check/use ordering in switch_mm_irqs_off()" | Source |
|---|---|---|---|
| 5.15 | 5.15.179 (848b58151775) | 5.15.222 (2390a33d34f1) | kernel.org's notices of the commits of those releases |
| 6.1 | 6.1.129 | 6.1.178 | Debian's changelog, and `tlb.c` of 6.1.197 |

The review named 12f703811af0 as the fix for 5.15. That would have let the fault through: the message of the later commit says that this backport has the same wrong order as those to 6.1, 6.6 and 6.12.

Ubuntu's signature ends in the release that it was made from. A vendor's 6.12.0 or 5.15.0 with no such word may be any release of its series, so it is refused. What vendors have copied into other series, such as Ubuntu's 6.8, could not be found out, and those are accepted.

## Syncs

**The rule.** `syncfs` counts only on ext4, XFS, Btrfs, tmpfs and NFS, whose client notes each failed write in its superblock. Elsewhere each name that no tracker answers for is synced, with its directory, and a job with a child that could not be followed halts.
Off local disks, a description that the program has written is asked for its errors before it goes.

| Option | Verdict |
|---|---|
| Ask NFS's superblock at each checkpoint, as the review proposed | It tells of every user's quota on that client, and would halt a night's job for another's file. `fdatasync` at `close` adds nothing to what `close` does without a delegation |
| `fdatasync` at each `close` on every unknown file system | It would make Lustre or ZFS commit for each file. To hear of an error it is enough to hand the pages over, so those get `sync_file_range` |
| Listen to the file system below overlayfs, through a file that the container has mounted from it | Only equal sizes would say that it is the same one, which is a guess |
| Keep a descriptor of each child's file on overlayfs | It keeps a deleted file's room, and closing it releases the program's locks. An inotify watch keeps the inode and its error, and does neither. That leaves `others-sync-hides-a-childs-write-error-on-overlayfs` |
| Sync a child's files at the cut | The program would stand still for each. They are synced while the checkpoint is saved, and one that the program is about to rename or remove goes first |

**The cost,** in calls, for 500 files of 4 KiB in a job with checkpoints. One run each. The machine was too busy for times to count.

| Written by | On | 0.3.0 | Now |
|---|---|---|---|
| The program | ext4 | About 1,600 `fsync` | The same |
| The program | overlayfs | About 1,550 `fsync` | Also 500 `fdatasync` and 500 `sync_file_range`, at the closes |
| The program | FUSE | 501 syncs at the server | The same, and 500 more `sync_file_range` |
| A child | FUSE | No sync at the server | 501 |

So it is one sync for each file and directory, once. A job without checkpoints now pays that for the program's files too: 2,001 syncs at the FUSE server for 2,000 files.

**Found afterwards.** [A child's writes under `/etc`](../bugs/childs-file-under-etc-is-never-synced.md) and [what an adopted process had closed](../bugs/adoption-confirms-closed-files-that-were-never-synced.md) got only `syncfs`. The watch has [a case](../bugs/overlay-forgets-a-childs-file.md), which cannot evict the disk's own inode.

## Slurm

The review said to ask the record instead of `squeue`. That is not enough alone: one of the nodes that wait cannot see the job's directory, and another may see only a copy.
So the allocation ends only if neither shows a successor, and one of them has really answered.
