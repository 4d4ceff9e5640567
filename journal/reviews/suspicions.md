# Suspicions that have been settled

## A standby's log as the output

True at 13fc655: `resume --standby >standby.log` sent the program's output there. It is [fixed](../bugs/standby-takes-its-log-for-the-output.md), and has a case.

## A launcher killed while it releases output to a log

True: the requeued job halted, and asked for `--output-received`. It is [fixed](../bugs/kill-during-release-to-log-stops-requeue.md), and has a case.
A pipe cannot say what it has had, so there the halt stays.

## An exit that cannot be recorded

True, and no answer is wrong. The job's output is on disk and its stores are closed, so it rightly gives the program's status. The same command is then refused, since
nothing says how the job ended. It did not name the remedy, which is `remove`, and now does: [its case](../bugs/unrecorded-exit-hides-the-remedy.md).
It does not start afresh by itself, because one closed store is no proof that the others cannot give the job back.

## Spools that are read back unsynced

True at 13fc655, and fixed with [held output](../bugs/held-output-turns-to-zeroes-on-nfs.md). Replayed input uses the same `Spool`, which keeps its bytes in memory until a sync has
succeeded. Blocks that are copied aside are in a `disk::Scratch`, which syncs before a read and remembers a failure. A checkpoint's sync that uses up the program's error
halts the job (`Tracker::sync_content`).

## The fault campaign's seed 325752, trial 9

It still failed at b3363f6, with "fewer than half of the former nodes can be fenced". A node came back with an old disk, whose copy was not synced, and lost its identity in the
blackout that followed. It passes with [the fix of that](../bugs/restored-store-is-lost-with-power.md).

## A confirmed checkpoint that `resume` refused on overlayfs

Reproduced, by random calls on the files of a lower layer before and after a checkpoint. A file with two hard links gets another inode when it is copied up, and two places missed that:
[a descriptor that was open before](../bugs/copy-up-of-an-open-file-stops-resume.md), and [an open for writing](../bugs/copy-up-at-an-open-stops-resume.md). Both are fixed, and have cases.
The message of the first sighting was not kept, so it cannot be said which it was.

## `--hosts localhost,OTHER`

True: such a job could never commit. It is now [refused at the start](../bugs/localhost-among-hosts-never-commits.md), and `doctor` finds it.

## One node's disk is full and another node is lost

True: the full store could not be fenced, so a job of three halted. It now [goes on](../bugs/full-disk-and-lost-node-halt-the-job.md), and has a case.

## A copy into a split page that makes no progress

It cannot happen now, on any CPU. Copies [go a page at a time](../bugs/torn-word-beside-split-page.md), so none runs from a whole page into a split one.

## Strict overcommit

It is [fixed with `ulimit -d`](../bugs/data-limit-panics-workers.md): each worker tries such a mapping as it starts, whatever may refuse it. Only that limit was run, since the other is a setting of the whole host.

## A list of touched extents that outgrows a frame

It cannot happen now: [a message may be of any size](../bugs/gathering-a-wide-heap-panics.md).

## A leak after a join

True. With `--split-at-random`, two workers grew by 16 MiB over 51,000 pages that were then unmapped. [Nearly all of that is fixed](../bugs/parts-of-whole-pages-keep-their-records.md), and the rest is `joined-pages-leave-records-behind`.

## `malloc_trim` and a heap that has not begun

True, and [fixed](../bugs/trim-meets-a-heap-not-begun.md).

## The overflow uid

True, and [fixed](../bugs/unmapped-user-passes-for-ours.md).

## A cluster that is over 98% full

True, but loading is not the cause. On four nodes of 64 MiB, a heap of 246 MiB was stopped and resumed. One of 249 MiB halted after a resume, and so did a run of about that size with no stop.
It is [fixed](../bugs/nearly-full-cluster-halts.md), and so is [the size in the message](../bugs/out-of-memory-names-the-first-cluster.md).

## Nearly full nodes that had not ended

Reproduced, and it is slowness. With a heap of 98% of four nodes, 32 threads had not ended in 100 s, but pages were moving all the while, at 2,000 a second. At 92% they took 6 s, and at 96% 26 s.
hifiasm was not run again.

## Large packets dropped into one node

True, and worse: the job hung. It is [fixed](../bugs/large-packets-dropped-into-a-node.md).

## The skipped flush of the TLB (CVE-2025-37964)

By reading, it undermines write protection: a core that misses the flush goes on storing to a page that has been copied. It was not reproduced, for want of such a kernel.
The fixes in 6.1.139, 6.6.91 and 6.12.29 had two steps in the wrong order, and did not work. "x86/mm: Fix check/use ordering in switch_mm_irqs_off()" mends that in 6.6.145 and 6.12.97.
We did not find which 6.1 has it. `doctor` now warns by version, which is no fix: a job still runs on such a kernel, since it breaks native programs too and a version proves nothing.

## DIAMOND and RAxML

Slowness. Each ran on four nodes with `--placement spread` and a checkpoint every second, on an input that takes 3 s or less natively, with the host's load near 170.
Each was stopped at 240 s and resumed, and ended some 250 s later with the native answer. DIAMOND had made 79,000 misses by the stop, and RAxML 42,000.

## Three of twelve nodes cut off together

Not reproduced. Twelve daemons ran a thread each, and three of them, in a network namespace of their own, lost all packets after a checkpoint. Threads ran again
after 10 to 11 s, for nodes 3, 6 and 9, for 0, 4 and 8, and for 1, 5 and 11. The heap was small, and the cause of the 25 s is not known.

## Three guests that timed out on Linux 6.12

Slowness, as far as an emulator can show. They were run at 35776034 on Debian's 6.12.124, on two emulated cores. Which two modes of `large_fresh` had timed out was not recorded.

| Options, all with four nodes | `madvise` | `large_fresh` |
|---|---|---|
| `auto` | Not run | Right, in 7 s |
| `spread` | Right, in 26 s | Right, in 32 s |
| `churn`, but with a move every 100 ms | Right, in 39 s | Right, in 41 s |
| The same, every 20 ms | Right, in 77 s, at an even pace. Another run was stopped at 70 s | Not run |
| `churn` itself, every 2 ms | Had not reached its first round after 140 s | Not run |

`--migrate-every` does not wait for the last move to end, so there the one thread does little but move. It did go from node to node, and gained pages.
On 6.1 it had not reached the first round after 70 s either. So nothing points to 6.12, but `churn` itself has still not passed on it. That needs a real machine.

## LTP's `sigwait/6-1`

The explanation holds. We wrote a program of the same shape, which after 3 s asks which of its five threads have ended. With a plain increment, 14 of 30 spread runs stuck.
In each of them all five had returned from `sigwait` and ended, and the count was short: an addition was lost, and no signal. With an atomic one, none of 150 runs stuck on two nodes, and none of 100 on four.
[The test itself](../../docs/third-party.md) had passed 60 of 60 with that change.

## A self-checking model of files, on two mounts of one NFS client

Running it again found a bug, [since fixed](../bugs/renamed-directory-stops-resume-on-nfs.md). We have neither the first sighting's message nor its program, so it cannot be said whether it was that.

We ran `tools/promises/guests/fsfuzz.c` on the kernel's NFS 4.2 under `scripts/in-kernel`, without `O_TMPFILE` and `RENAME_EXCHANGE`, which NFS lacks. The launcher was struck three times in a trial,
and each `resume` used the other mount. The first trial halted with "restoring .../.nfsXXXX: it is missing". A directory that moves has all its entries recorded, and that takes in the hidden name of a deleted file.
A small program showed it on one mount too, in four ways. In two the resume halted. In two the name came back for good, and `rmdir` failed.
With a trial patch that skips such names in `Ledger::will_move`, all four were right, and the model passed two trials with its renames. The patch is not applied.

Without its renames of directories the model passed three trials: two with kills, on mounts with and without a shared cache, and one with pauses. That is few.
Natively it fails on NFS within seconds, since it counts the `.nfs` names in its listings.

## The origin's random model of files on NFS

It still fails there, in four of six seeds, but it reads the directories itself and so sees what the program no longer does. With `.nfs` names and our own left out of its survey,
all six agreed with the model at every step. The three whose undo directory was on NFS too then failed the last check, that this directory is empty but for one name.
We take the others for `.nfs` names of files that the test still has open, but did not list them. The test is unchanged, and CI runs it only on a local disk.

What has been fixed since: [the listing](../bugs/replaced-file-shows-in-listing-on-nfs.md), [`rmdir` over files that we hold](../bugs/rmdir-fails-on-nfs-over-files-we-hold.md)
and [over what was set aside](../bugs/set-aside-keeps-a-directory-from-going.md), [a second takeover](../bugs/second-takeover-halts-on-nfs.md), and [a stale name](../bugs/stale-nfs-name-makes-rollback-delete-a-file.md).
Their cases imitate NFS.

## Only the plain ledger is short of memory, or has more than three nodes

That is still so in the fault campaign, and `--link-rate` is as it was. Other tests now cover the gap.

| Test | What it has | In CI |
|---|---|---|
| [The promise check](../proof/promise-check.md) | `tight` has 120 MB on four nodes of 64 MiB. `full` has 80 MB on four of 32 MiB, over a link that the kernel shapes. Its other workloads get two to four nodes, or six or nine with `--fan-out` | No: its three trials there are small |
| [The miniature](../scale/main-job-in-miniature.md) | The stand-in on eight nodes, up to 92% full, over shaped links, with a checkpoint and a lost node | No |
| `slow-link-false-out-of-memory`, `evictions-hold-up-checkpoint-pause` | Eviction over a shaped link | Yes |
| `nearly-full-cluster-halts`, `drain-halts-a-job-that-barely-fits`, `third-lost-worker-halts-a-full-job` | Nearly full nodes; in the last two, one is drained or lost | Yes |

One trial each of `tight` and `full` held at 35776034 (seed 145847), with 14 faults and 469,290 evicted pages.
Still lacking: under random faults, only the ledger and `witness.c` are ever short of memory. The workloads that fork, map files or read a pipe are not.
