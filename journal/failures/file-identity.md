# Which file is which, and how many there can be

Two defects had one root. The code that rolls files back knew a file by holding it open, and let the program see the real inode.
Options without a figure were only reasoned about.

## The program saw its files being replaced

A restore builds each file in a new inode, because a launcher that was only paused may still write to the old one. SQLite
remembers the inode of its database, finds another after a recovery, and refuses to write. A resume on another machine would also change
`st_dev`, since each NFS client numbers its mounts for itself.

- **Restore in place.** This gives up the only protection against a late writer, and does nothing for a file that was deleted.
- **Give every file a number of our own when the program first looks at it.** A listing of a large tree would then grow the
  checkpoint, and no number would agree with `ls -i`, even in a job that never failed.
- **Map each new inode to its old number.** The old number is free by then, and ext4 gives it to the very next file. Two files
  then look like one, which is worse than the defect. Avoiding that needs a second table, and news of every deletion.
- **Swap the two numbers** (chosen). If file 100 comes back as 200, then 200 is shown as 100, and 100 as 200, whoever has it now or
  later. A permutation cannot make two files alike, so nothing needs to be known about deletions. It is empty until the first
  failure and changes only during a restore. Devices have a permutation of their own, matched by mount point.

The price is that an entry is never dropped: there are up to two for each file and restore. The times of birth and of last change
cannot be set either, so they are shown as they were for as long as the real ones are those that the restore left.

The randomized rollback test now compares identities too. It at once found that two hard links to one symbolic link came back as
two symbolic links. The translation of devices is tested only with a made-up table of mounts, and never across real machines.

## Five thousand files halted the job

We held two descriptors for each file that the job had written. They had four purposes, and each needed another answer.

1. *To look at the file at every checkpoint.* Now we remember its names, and look only at files that have changed.
2. *To read it for a checkpoint after the program has deleted it.* Now a deletion during a save keeps the file open. Beyond 64
   such files, the unsaved blocks are copied instead. Always copying would make the deletion of a large file slow.
3. *To stop its inode's number from going to another file.* Now a record is believed only if the program has the file open, or
   one of its names still leads there. Otherwise a stranger's file could be taken for ours, and overwritten without a copy.
   The time of birth would have been a simpler test, but not every file system has one.
4. *Not to close it*, since closing any descriptor drops the process's `fcntl` locks. Now only a locked file stays open.

A cache of descriptors was the obvious other design. It needs all four answers anyway, for whatever it evicts.

Mapped files had the same defect, which nobody had reported: they stayed open for ever, as the origin never hears of an unmapping.
Counting references would add a message to `munmap`, and checkpoints may be rare or off. So when 64 are open, and twice as
many as last time, the thread that maps one more lists all mappings, and the origin closes the rest.

## A million files

This is one run, in `/dev/shm`, with a limit of 4,096 descriptors, on half of a shared host whose load was over 100.
Afterwards the program mapped every file, and found its content and identity right.

| | |
|---|--:|
| Making them | 232 s |
| The first checkpoint, and the next, with nothing changed | 31 s and 8 s |
| Threads stopped for a checkpoint: mean of three, and longest | 7.3 s and 11.3 s |
| Recovering from a lost worker | 36 s |
| Resuming in a new launcher, which writes every file again | 155 s |
| The launcher's peak memory | 6.3 GiB |

I expected a checkpoint with nothing changed to be quick, since it makes no system call for such a file. It is not: it still
copies the tables of names and files while the threads are stopped, and writes them whole. Tables that share their unchanged parts
would cure that, and have not been built.
