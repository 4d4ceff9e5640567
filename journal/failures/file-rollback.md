# Rolling files back with memory

## The problem

Memory that returns to a checkpoint meets files that did not: an append happens twice, `O_EXCL` fails, a deleted temporary file
is missing. Three things make it harder than saving the files. The job may first touch a file *after* the last checkpoint, so no
image knows of it. What it overwrites may be somebody's only copy. And the launcher that we replace may be paused, not dead.
`docs/files-and-failures.md` says what users get. Unless a figure is given, an option below was only reasoned about.

## An image and a log of states

- **Buffer all changes until a commit**, as an overlay. Nothing needs undoing, but every `stat`, listing and child process would
  have to see through the overlay, and nobody could watch the output grow.
- **Snapshots of the file system** need root, or one particular file system.
- **Log operations, and reverse them.** Reversing `rename(a, b)` twice is not the same as once, so the restore would need a log
  of its own.
- **Log states** (chosen). Before a name or file first changes after a cut, record what it was. Its state at any cut is then its
  first record since, and a restore only makes things equal to a plan. It can stop anywhere and start again. The price is that
  renaming a directory records every name under it.

The first design also logged old blocks. That turned out to be needless. At any cut, a file that the job has written is in the
image, or did not exist yet. So only data from *before* the job needs keeping, and only once: a hard link before a rename or
deletion, a whole copy before the first write. The cost is that appending one line to a huge old file copies it, which its first
checkpoint would do anyway. Copying before a write is left with one job, covering a save that is under way, and needs no sync.

A restore builds all content under temporary names before it touches a real one. In the other order, one damaged block would
destroy a renamed file that holds old data.

## Fencing without clocks

Checking the epoch and then renaming leaves a gap in which a process can be paused for an hour. So each epoch changes names by
way of its own symbolic link to `/`, which the successor removes: check and change are one call. Writes cannot be fenced like
that, since they go to an open inode. For them the order is record, check the link, write; and for the successor, remove the link,
read the records, rebuild on new inodes. Any write that passed the check is to a file that the successor abandons.

Standard output is the exception, because the shell holds its inode. We restore it in place when every earlier launcher is known
to be dead (same kernel, and its lock is free), and otherwise give its name to a new file. Holding it like a pipe would have made
late writes harmless, but then `> out` would stay empty between checkpoints.

## Pipes

The guest writes to a pipe of ours, which a thread drains into a spool. Hooks in `write` were the other choice, and would have
missed `sendfile`, `/dev/stdout` and children. Input is the mirror image, but starts only when the guest first looks at it.

Releasing exactly once across a launcher's death is impossible without the reader's help. Noting before the write can lose bytes,
and noting after can repeat them. We do both, around writes too small to block, and a successor that finds the two notes apart
halts and asks. A gap in an assembly is a wrong answer too.

## What the model found

`tests/files/rollback/model.rs` in the origin compares random calls, cuts and failures with an origin that never fails and makes
only the calls that survived. The first 240 seeds found four mistakes:

1. **We thought that a fenced launcher was harmless once it could change nothing.** But it appends its record *before* it sees the
   fence, and that record describes the successor's files. The next recovery believed it, and kept overwritten data. Now a restore
   first moves the log to new inodes, as it does every other file.
2. A file that one recovery had restored was forgotten at the next cut, and got a new key, while old records still used the old one.
3. An input whose name had become a symbolic link was reported as changed.
4. Without root, a file that was open for writing and then made read-only could not be opened again.

After those, 600 seeds passed, half of them without root. To see that it can fail, we broke the code in five ways:

| Broken | First seed that failed |
|---|--:|
| Old fences are not removed | 0 |
| Old data is linked, not copied, before a write | 0 |
| No copy before a write during a save | 2 |
| A commit forgets changes made since its cut | 6 |
| The log is not moved to new inodes | 92 (so it has a test of its own) |

No test cuts the power. That the syncs are in the right places is only reasoned.

## What it costs

From `cost_of_rollback`, on ext4. The 32-core machine was shared and badly overloaded (load average 86 to 120), so read these as
orders of magnitude. Ranges are over three runs, or over two settings.

| | Checkpoints off | On, no job directory | On, log synced |
|---|--:|--:|--:|
| Make, write and remove 2,000 files | 0.19-0.42 s | 0.26-0.69 s | 3.8-5.1 s |

A cut took 5-6 ms with 2,000 files that had not changed, and 14-19 ms when all were new. Restoring those and a 64 MiB file, from
memory, took 34-83 ms in the same launcher, which leaves unchanged files alone, and 204-346 ms in a new one. Writing 64 MiB in 4 KiB
pieces took 0.6 s with checkpoints off and 0.3-0.8 s with them on: any difference was lost in the noise.

A temporary file that lives between two cuts costs one record, that its name was free, and nothing is kept of it. Nearly all of the
cost is that record's sync, about 2 ms. Without it, a power failure could leave a file that the log does not know, and a program
that appends would append to that. We tried writing zeroes ahead in the log, so that a sync need not wait for the file system's
journal: 2.3 and 6.7 s, against 3.8 and 5.1 s without. That shows nothing, so we took it out. It deserves a try on a quiet disk.
