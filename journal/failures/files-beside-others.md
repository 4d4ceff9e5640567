# Files beside other processes

**The problem.** A rollback took any file that the job had once touched to be the job's alone. Models that tested from outside showed 27 ways in which that failed.
A job that only read an SQLite database lost others' rows, and a stop and `resume` tore another's transaction in half.

## Knowing who wrote a file

| Option | Why it was or was not taken |
|---|---|
| Set aside every block that a rollback overwrites | It needs no knowledge. But each rollback would copy all that the job had written since its checkpoint, and blocks beside a database do not mend it |
| Read every changed file whole at each checkpoint | It gives true checkpoints, but a growing output is read again and again, and a rollback still knows nothing. It is kept for files where a write could hide |
| `fanotify` or `inotify` | The first needs privileges, the second does not say who wrote, and neither sees other machines or stores through mappings. Not tried |
| Compare length and time before and after each write of the job's | Taken. It costs two `statx` calls and two unsynced notes for each write |

None of them was timed. The notes are believed only under the kernel that wrote them, since an old one would make the job's own last write look like another's, and halt it.
One says "unknown" during each write, because a write sets the time as it begins.

A server dates a write when that reaches it, and asking for the time flushes the file. So on a network file system only the length is compared, unless the job locks the file.
A store through a mapping need not change the time, and a futex call may. So a directly mapped file has a sum of its bytes, which each store of the job's keeps up from the bytes that it changes.

## What to do about it

A change that only others made is left alone in a recovery: it might as well have come just after the cut. That argument fails for a new launcher.
Another job may have overwritten a half-written output, and to go on with that would be a wrong answer. So outputs go back, and what they lose is set aside.
Only a file that the job locks, maps or edits in place is taken to be common. The same command cannot tell another's commit from its script's `cp template db`, so it is refused.

We first meant to halt whenever both had written a file. A `touch` against a scratch disk's purge would then have cost a night's job at its next failure, so only common files halt.

"Just after the cut" was wrong for one case, which a model that tested this found. A reader of a WAL database moves the job's later rows into the main file, so only others had written that, and to leave it repeated the rows.
A common file now stays only if the job has had no turn of its own since. We had also let `resume` take a changed common file as it was, but HDF5 locks plain outputs, so it too needs the user's word.

## Locks

Any close releases a process's `fcntl` locks on the file. Making them locks of a description would have changed the pid that others see, and lost deadlock detection.
A restore in its own table of descriptors could hand none back. So between epochs no descriptor of a locked file is closed.

## What the random test found

`crates/origin/tests/files/rollback/neighbour.rs` lets the job and another process change three names at random. All 20 cases that had been worked on held, and it still failed within a few dozen seeds:

- Another's file at a name that the log already had was never logged.
- A file that was left alone by one rollback lost the other's bytes in a second one to the same checkpoint, and was not saved by the next.
- A kept copy that outlived its epoch hid later writes by others.
- Another's rewrite of a new appended file went unseen if it had the same length.

Older random tests then failed now and then, each for a fault of this design:

- `state_of_every_kind_looks_the_same_after_a_restore`: a record lock that outlasted a recovery stayed listed under the last epoch's description, so the next checkpoint lacked it. It is now taken anew.
- `state_of_every_kind_outlives_an_upgrade_and_the_next_checkpoint`: an older release's log does not name the files that the job made, and setting them aside kept a new directory from going. They now go to the job's directory.
- `files_return_to_the_last_checkpoint_whatever_fails`, about once in 100 runs: one file came back with another's content. By reading, a rebuilt file had the other's old inode number and time, and was left alone without a comparison. A file that the job has touched now stays only if its birth proves it.

## Locks that guard other files

A model that tested this design found 30 more cases, about half of them with a lock that is not on the file which it guards: a lock file, a `mkdir`, an `O_EXCL` file.

| Option | Why it was or was not taken |
|---|---|
| Count every lock as a guard | Not tried. HDF5 and SQLite lock their own files, and Python lists its script's directory, so any new file there would halt such a job |
| Note which files were written under which lock | It is more exact, but each write would have to ask which locks are held, and a lock also goes with a `close`. Not tried |
| Tell a guard by what it is: a directory or a short text | Taken. A halt also needs a change by others that the rollback would undo or build on, and the user can pass over it |

A name that the job has given back is left to whoever has it, but only if the job made it by a call that fails when the name is taken. After a plain `open`, the repeated work would empty the other's file.
The record is written after the removal. Written before, a launcher's death between the two would leave the job waiting for its own lock.

We first took a time of change that had moved alone for another's write. `look-at-the-jobs-database-halts-a-recovery` then halted, so that now only sets bytes aside.
