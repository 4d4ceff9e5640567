# Review: the undo log, rollbacks, shared files, failed disks and upgrades

The changes since 659e4096 were read, and tried as a user would, by a reviewer who wrote none of them. Each trial ran on one busy host.

## Found and fixed

| What happened | Case in `tests/bugs/cases` |
|---|---|
| With any child alive, a change to a mapped page was excused. The job read an old page beside a new one, and gave 0 | `mapped-pages-of-two-ages-are-mixed` |
| On tmpfs, reading ahead missed a writer that had come and left: 294 of 300 records were stale | `read-ahead-misses-a-passing-writer` |
| Before the first checkpoint, an emptied undo directory passed for an empty log, and a line was added twice | `emptied-undo-directory-repeats-a-start` |
| `resume 3>FILE` lost the header that a script had written there. 659e4096 kept it | `resume-loses-the-header-of-a-second-output` |
| A rollback went past `fallocate` on a device, whose old bytes were gone | `rollback-repeats-a-write-to-a-device`, extended |
| Our own probing lease made the program's open with `O_NONBLOCK` fail: 1 to 10 times in 15,000 | `own-lease-fails-an-open` |
| A store that had ever been left out cost each later takeover 10 s | `left-out-store-delays-later-takeovers` |
| A stuck store that was already left out added 5 s to each recovery | None. The promise check's `frozen-store-then-loss` shows it |

The check of the promises found the last two.

## The tests that changed

| Test | Verdict |
|---|---|
| The judges of `tools/faults` and `tools/promises` | **Too loose.** They excused a request for `--trust-copy` after any lost record, so a salvage that always asked would have passed. Now a disk must have forgotten |
| `stop-waits-for-a-stuck-disk` | It no longer reached the limit of 34 s. `stop-waits-for-a-disk-that-is-needed` does |
| The recovery model | As strict. But it passed without the leader's rule to keep each roll that it has tried. A scripted history now loses a confirmed checkpoint without that, and `tried-roll-forgotten` seeds it |
| The loan's model | Stricter. It had no seeded bug, and catches the three that were added |
| The cases of the lost log, of links and of mapped files that now accept 125 | True tests of the refusal: each demands its message. The two of links and the library's still fail at 659e4096 |
| `copy-up-at-an-open-stops-resume` | It fails a `link` where it failed a `rename`, which now halts. It still fails at 13fc655 |
| The simulator's checks, after the pager was extracted | As strict, by reading. The one new excuse is for a shared pin, which the model did not have |
| `scripts/campaign-endurance` | As strict as at 13fc655. In a run of 2.5 minutes with four faults no disk grew, and one does once its figures are raised by 180 MB while another's fall as far. That run was shorter than a round of faults, and failed on one node's memory, which stepped from 16 to 27 MB when its neighbour was lost |

## Tried, and right

| Rule | Variants |
|---|---|
| Upgrades | One program with threads, three kinds of mapping, appends, writes in place, renames, a listing under way, an unnamed file, a forked child and commands. Each release stopped it, was killed, or was killed and lost a store. This one resumed it, was stopped or killed, and resumed it again. All files were as after a native run. Also: no checkpoint, piped output, a changed input, and a dead disk |
| The undo log | Five ways to lose it or part of it, with and without a checkpoint. A launcher that is killed or stopped in its first 120 ms is not refused |
| Rollbacks | Eight ways to give the output to the next launcher. Blocks that are set aside outlive the job's end, `remove` and the next job. `>>` on ext4 and tmpfs, with a script, a reader, and an empty file |
| Mapped files | 30 programs on ext4 and tmpfs: the job's own writes, holes and truncation under a mapping; `mprotect` and `mremap`; `touch`, `chmod` and `ln` from outside; locks; children. Kernel copies into one are refused with a warning, and the slow ones are below |
| Devices | `writev`, `sendfile` and standard output each halt a rollback. `splice` and `mmap` failed. |
| Failed disks | One that dies in a checkpoint or a recovery, sticks in a recovery or at the end, turns read-only, or comes back with old contents. Two neighbours at once; two of three; one of two. Under Slurm, through a requeue and a lost worker, with `--store` and with mirrors |

A wrong guess: one trial lost a job to a dead disk and its neighbour. The disk had died after the commit and the neighbour at once, which takes both copies.

## What is left

- **A script's `>>` halts more jobs than it needs to.** A lease is refused for a reader too, and for a second description. So `script >>out 2>>out`, or `tail -f out` beside it, halts at a rollback if no range
  can be collapsed: off ext4 and XFS, or when the file is to be empty. 659e4096 went on. To cut the file when `/proc` shows no other writer would be a guess, and would lose the line again. The message says how to go on.
- **Storing to a large mapping between writes is very slow.** 20,000 stores to a file of 4 MiB, each followed by a write, had not ended after 20 s.
- Another process's open with `O_NONBLOCK` can meet our lease, for some microseconds.
- By reading: after a rollback and a `rewinddir`, each `seekdir` in that listing halts, also to a place that was noted since.
- By reading: a piece that is fetched on loan counts as no news. So an index that is rewritten in place while it is lent could be newer than the lent data, until the next look.
- A salvage asks for `--trust-copy` even if the silent store had been left out before the last commit.
