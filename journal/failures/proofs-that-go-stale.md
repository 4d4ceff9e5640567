# Proofs that go stale

**The problem.** A rollback proved that a file's end was the job's own, and then cut it. Whatever another process wrote between the two was lost, with no copy.
Two cases showed it. Reading every place that cuts or removes gave five more. No call of Linux's cuts a file only if it has not grown.

## What keeps each proof true

| What goes | What keeps others' bytes |
|---|---|
| The end or blocks of a local file that nobody has open | A lease, from before the proof until the file is back. If its length or time has changed since it was judged, the blocks are copied |
| The end of one that somebody has open, on ext4 and XFS | The proved range is taken out, which leaves whatever follows |
| The same elsewhere, or all of the file | It is cut over a net |
| A local file's last name | It is held open while it is proved and removed, and is copied if it has changed. A lease shows a writer that has come meanwhile |
| A new file on a server | It is moved out of sight first, and proved there |
| A file that is put by for its readers | The same |
| The old inode of an appended file on a server, in a takeover | It is kept, as in a recovery |
| What others append just after the rollback | It is set aside before the job writes there again |

## The net

A step that shares the job's `>` is not kept out by a lease, which belongs to the description.

| Option | Verdict |
|---|---|
| Hold the output | The step may start after the launcher, so every `>` of a script's would have to be held |
| Halt while a step has the file | `zcat reads \| tessellate run` in a script with `>log 2>&1` would halt at every lost node, off ext4 and XFS |
| A new inode | All the step's later lines would go to the old one, to save one that comes in a microsecond |
| Stop the step for the cut | It shows, and a killed launcher would leave it stopped |
| Make the file as long as can be, so that appends fail | The line is still not written |
| Pin the pages where a write would land | Taken |

The file is padded into a new page, which is mapped and put in a pipe by `vmsplice`. A cut drops whole pages without wiping them, so the pipe still has what was appended there.
A step's offset is first moved into 15 more such pages. It is moved back by one relative seek, which says how much the step wrote and leaves just that gap.

## What is left

- The net takes 60 KiB from a step, and 4,095 bytes from one who appends by the name. If more comes in that instant, the job halts and says that it is lost.
- A process that has the file open, and writes over the job's bytes between the last look and their return, loses that write. So it would to the job's own next write.
- A database that others have open is cut with no padding. They keep out by its locks, which the rollback holds.

## Wrong guesses

- That the lease would be enough. The line then waited, landed at the new end, and the job wrote over it. That window is all the time that the job takes to catch up, and was far wider than the one that had been found.
- That one page would do for a step. Its `stdio` writes 4,096 bytes, and the page needs one for itself.
