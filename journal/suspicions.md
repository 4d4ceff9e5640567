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
