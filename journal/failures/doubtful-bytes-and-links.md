# A rollback destroys no doubtful byte, and imitates no link

Five cases lost data or gave a wrong answer, each because a restore guessed. The rule now is that bytes which may be another's are kept first,
and that a change which cannot be undone exactly is not undone at all.

| Case | The guess | Now |
|---|---|---|
| `rollback-erases-others-write-in-place` | A file that the job writes is all its own | Only one that it made or emptied is. For any other, each block that goes back is set aside |
| `line-appended-by-holder-is-lost-on-other-file-systems` | Nobody appends between the last copy and `ftruncate` | With no lease and no collapse, the name gets a new inode, and the old one is kept |
| `resume-undoes-edit-to-a-small-locked-input` | A locked file of up to 256 bytes is no input | A given file that the job never wrote is never restored. One saved bit says whether it was read |
| `rollback-parts-links-of-a-fifo-on-another-disk` | Another FIFO will do | If no link can be kept to a node that the job did not make, its removal is irreversible |
| `rollback-joins-links-that-overlayfs-would-part` | Only a rename that is seen to take effect matters | Moving or removing any unwritten file with several links on overlayfs is irreversible |

An irreversible change asks for a checkpoint, which begins a second after the last at the earliest. Only a failure before that commits halts the job.

## Options that lost

| Option | Why |
|---|---|
| Note which bytes the job writes, and set aside only the others | Another may write the same bytes later, and stores through a mapping or by a child are not seen. To keep whole blocks needs no such knowledge |
| Refuse any change to a given file that was never written, with no bit | It stops every script that writes its process number to its lock file |
| Keep a FIFO's link beside it | Other processes would see it, and its directory could not be removed |
| Look for a FIFO's other names | Only a walk of the whole file system finds them all |
| Open both names on overlayfs, to part them first | It changes files before the log has them, releases the job's `fcntl` locks, and leaves out `unlink` |

The blocks go to the job's directory, since they are nearly always the job's own. That costs their room at each rollback, for older files that are updated in place.
Outputs that the job makes or opens with `O_TRUNC` cost nothing, but for one more synced record when an older file is first emptied.
Which special files the job made is not saved, so after a rollback its own count as others'. That errs towards a halt.

**A wrong guess:** that symbolic links could go by the same rule. The rollback model then halted over one that the job had linked and unlinked. Nobody serves a symbolic link,
so it is irreversible only if it has a name that the job does not know.

## An inherited `>>`

We first thought that such a file could never be leased, since the shell has it open. But a lease belongs to a description, and the shell shares ours.
So it is taken on the inherited one, with our own closed, and the file is cut only if its length is still the one that was spared.

| If the lease is refused | Result |
|---|---|
| A new inode, as for other files | Kept, unless the launcher's parent has the file open. With `script >>results`, later steps' output would go to the kept file, with status 0 |
| Halt | Kept for that case at first. But `tail -f` or `2>>` was enough to meet it |
| Hold the output like a log, so that it is never cut | Not the default for every file. `resume` with `>`, or with no redirection, restores such a file, and would then leave it short with status 0. Output would also appear only at checkpoints. `--stdout-is-log` gives it to those who want it |

Linux has no call that cuts a file only if it has not grown. A lease keeps out neither a process that shares the description nor another machine,
and to halt every job that appends to a file on NFS would cost far more nights than it saves lines. That is stated as a limit.

## The file of `script >>out`

The first launcher looks once at such a file, and chooses.

| The file | What is done |
|---|---|
| On ext4 or XFS, and not empty | Written at once. A rollback takes out a range of known bytes, which no other writer can spoil |
| The same but empty, with our messages going there too, as under `nohup` | The same. A range cannot be the whole file, so a message of ours stays as its first line |
| Any other, NFS included | Held like a log, and never cut |

To hold all three would have been simpler, but `tail -f nohup.out` would then show output only at checkpoints. The record notes a held file, so every later launcher
goes on with it whatever it is given, and fills it again from the transcript if `>` has emptied it. The transcript has 256 MiB at most, and beyond that the launcher halts.

A file given with `>` is not held, since each byte would be written twice. It keeps its limit. So does `tessellate run >>out` on NFS, where open(2) promises appenders nothing.

| Also considered (*reasoned*) | Why not |
|---|---|
| Cut, and ask inotify whether anybody wrote meanwhile | The event comes after the write has let go of the inode, at no bounded time, and the line is lost all the same |
| Look in `/proc` for writers, and cut if there are only readers | It does not show other users' processes |
| A read lease, which readers do not break | The kernel refuses it while our own description can write |
