# Suspicions that have been settled

## A standby's log as the output

True at 13fc655: `resume --standby >standby.log` sent the program's output there. It is [fixed](bug-standby-takes-its-log-for-the-output.md), and has a case.

## A launcher killed while it releases output to a log

True: the requeued job halted, and asked for `--output-received`. It is [fixed](bug-kill-during-release-to-log-stops-requeue.md), and has a case.
A pipe cannot say what it has had, so there the halt stays.

## An exit that cannot be recorded

True, and no answer is wrong. The job's output is on disk and its stores are closed, so it rightly gives the program's status. The same command is then refused, since
nothing says how the job ended. It did not name the remedy, which is `remove`, and now does: [its case](bug-unrecorded-exit-hides-the-remedy.md).
It does not start afresh by itself, because one closed store is no proof that the others cannot give the job back.

## Spools that are read back unsynced

True at 13fc655, and fixed with [held output](bug-held-output-turns-to-zeroes-on-nfs.md). Replayed input uses the same `Spool`, which keeps its bytes in memory until a sync has
succeeded. Blocks that are copied aside are in a `disk::Scratch`, which syncs before a read and remembers a failure. A checkpoint's sync that uses up the program's error
halts the job (`Tracker::sync_content`).

## The fault campaign's seed 325752, trial 9

It still failed at b3363f6, with "fewer than half of the former nodes can be fenced". A node came back with an old disk, whose copy was not synced, and lost its identity in the
blackout that followed. It passes with [the fix of that](bug-restored-store-is-lost-with-power.md).

## A confirmed checkpoint that `resume` refused on overlayfs

Reproduced, by random calls on the files of a lower layer before and after a checkpoint. A file with two hard links gets another inode when it is copied up, and two places missed that:
[a descriptor that was open before](bug-copy-up-of-an-open-file-stops-resume.md), and [an open for writing](bug-copy-up-at-an-open-stops-resume.md). Both are fixed, and have cases.
The message of the first sighting was not kept, so it cannot be said which it was.

## `--hosts localhost,OTHER`

True: such a job could never commit. It is now [refused at the start](bug-localhost-among-hosts-never-commits.md), and `doctor` finds it.

## One node's disk is full and another node is lost

True: the full store could not be fenced, so a job of three halted. It now [goes on](bug-full-disk-and-lost-node-halt-the-job.md), and has a case.

## A copy into a split page that makes no progress

It cannot happen now, on any CPU. Copies [go a page at a time](bug-torn-word-beside-split-page.md), so none runs from a whole page into a split one.

## Strict overcommit

It is [fixed with `ulimit -d`](bug-data-limit-panics-workers.md): each worker tries such a mapping as it starts, whatever may refuse it. Only that limit was run, since the other is a setting of the whole host.

## A list of touched extents that outgrows a frame

It cannot happen now: [a message may be of any size](bug-gathering-a-wide-heap-panics.md).

## A leak after a join

True. With `--split-at-random`, two workers grew by 16 MiB over 51,000 pages that were then unmapped. [Nearly all of that is fixed](bug-parts-of-whole-pages-keep-their-records.md), and the rest is `joined-pages-leave-records-behind`.

## `malloc_trim` and a heap that has not begun

True, and [fixed](bug-trim-meets-a-heap-not-begun.md).

## The overflow uid

True, and [fixed](bug-unmapped-user-passes-for-ours.md).

## A cluster that is over 98% full

True, but loading is not the cause. On four nodes of 64 MiB, a heap of 246 MiB was stopped and resumed. One of 249 MiB halted after a resume, and so did a run of about that size with no stop.
It is [fixed](bug-nearly-full-cluster-halts.md), and so is [the size in the message](bug-out-of-memory-names-the-first-cluster.md).

## Nearly full nodes that had not ended

Reproduced, and it is slowness. With a heap of 98% of four nodes, 32 threads had not ended in 100 s, but pages were moving all the while, at 2,000 a second. At 92% they took 6 s, and at 96% 26 s.
hifiasm was not run again.

## Large packets dropped into one node

True, and worse: the job hung. It is [fixed](bug-large-packets-dropped-into-a-node.md).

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
