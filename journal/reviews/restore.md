# Review of the fixes to restoring

**Tried.** Resuming without the undo log, in the fault campaign and by hand. Other processes that append during a restore and after a takeover, or put files in
directories that the job has just made or moved. Logs that are cut short. Children that delete what the job renamed. Removing a directory in which something
has been set aside. The matching of inodes without times of birth, or with numbers that are used again, was only read: no wrong answer was found there.

**Broke, and fixed.** `lost-log-leaves-own-lines-among-results`, `set-aside-keeps-a-directory-from-going` and `child-deletes-renamed-file` came with the fixes.
`rollback-deletes-others-file-from-new-directory`, `line-appended-while-end-is-set-aside-is-lost`, `undo-log-cut-short-goes-unnoticed` and
`lost-log-invites-deleting-moved-data` had been missed.

**Left open.** Five. They have since been fixed, but for the narrower ones in the README's known issues.

**Changed tests**, all in `rollback/model.rs`, are as strict as they were. The fence is a directory now, and is removed at the same moments.
`a_damaged_checkpoint_destroys_nothing` writes after the checkpoint, since a restore that has nothing to fetch no longer fails, and it checks that those
bytes survive. The test of unknown links asks for the right content where it accepted a halt, and still asks for the halt while a launcher may wake.

## A second look, at the fixes above

**Tried, and held.** 26 kills at random moments of a job that makes, moves and removes 300 directories, and of its restores: none was taken for a log cut short. Nor was a note of the length that is garbage.
By reading, a power cut cannot put the note ahead of the log. Inputs that are renamed twice, around one child, and deleted by another. Others' files in nested new directories. Chains of renames without the log.
The fixes for what is set aside were only read, and their cases run.

**Broke.** [An older file, once a child has run](../bugs/rollback-after-a-child-deletes-older-file.md), which is fixed, and `rollback-after-a-child-deletes-others-new-file`, which is open.

**Changed tests.** The fault campaign's operator does only what the halt says, and what judges the result is unchanged, so it is as strict.

## The last fixes

**Broke, and open.** An older file is kept only if there is a checkpoint to compare its birth with: `rollback-to-the-start-deletes-older-file`. No fix has been tried.

**A cost.** If a child linked an older file into the new directory, the rollback takes that link for another's, and sets it aside with a warning. Nothing is lost.

## The spare log, and the fixes that came with it

**Tried, and held.** A Python program that appends to, replaces, moves, unlinks and changes the mode of older files, updates an SQLite database and removes a tree, as a user who is not root.
Its files were as natively with the log lost once, twice, after a resume, and before the changes were made again. The spare is private, and goes at the end and with `remove`.
A home that is read-only or absent costs a warning.

**Broke, and fixed.** [The spare took the room of the program's output](../bugs/spare-log-crowds-out-output.md), and [a damaged one gave no remedy](../bugs/damaged-spare-log-halts-without-a-remedy.md).

**Only read.** A home that does not answer holds up the job's changes to files while there is a spare. Each job has its own 64 MiB, so many can fill a quota between them.
A takeover kills only a process that holds the lock on an earlier launcher's sign of life. It [took the numbers in `/proc` for its own](../bugs/takeover-kills-a-stranger-under-another-proc.md), which is fixed.

**Changed tests.** The 14 cases that were fixed or added fail without their fixes. `checkpoint-holds-later-writes-to-deleted-file` and `lost-log-invites-deleting-moved-data` still fail with the runtime that had those bugs.
The first now holds the checkpoint up where it raced with it. The second removes the spare too, so it takes the same path as before. The other three only gained checks.

## The spare that gives way

**Tried, and held.** On a disk of 50 MiB with a spare of 8, 46 MiB of output is whole: by small writes, after `posix_fallocate`, through a shared mapping, after a lost worker, and after a resume.
A child that began before the spare was made, and fills the disk, halts the job with a remedy. Free room changes what the spare does only below 1 GiB.

## Padding, nodes and new links

**Tried, and held.** Shortening a held file on XFS, ext4 and ext4 with `bigalloc`: beside a fast appender, on a full disk, and with a kill or an error at each step.
44 random programs that make, link, move and remove FIFOs, sockets and symbolic links, with the restore killed at a random call, against native runs. Eight trials of the fault campaign.

**Broke, and fixed.** [A collapse that fails halfway](../bugs/failed-collapse-leaves-zeros-in-a-shared-file.md) and [a needless halt](../bugs/name-made-during-restore-is-taken-for-a-link.md). Both were new.

Files that are continued by seeking, ZIP archives among them, came back right with nothing set aside.

**Broke later, and fixed.** [The spare log had only the later copy of a file](../bugs/spare-log-has-only-the-later-copy.md).

**Only read.** Renames on overlayfs, and links that others make after the cut.

**Changed test.** `line-appended-by-holder-before-the-cut-is-lost` is stricter on ext4. It used to run on any file system; that part is now an open case, which runs the same script.

## NFS's hidden names in a directory that moves

**Held,** with NFS imitated: a rollback across the move, with the hidden name in a directory below. It moves back with that directory, and nothing is set aside. A resume also went on after the name had gone.

## The stores' note of a change

**Broke, and fixed.** [A change during the first checkpoint](../bugs/change-during-first-checkpoint-is-told-to-no-store.md).

**Open.** `change-that-no-store-heard-of-is-made-twice`, and `lost-log-halts-for-a-change-that-was-undone`, a needless halt that the note brought.

**Held.** A paused store holds the change up for 2 s, once for each cut, and no node is declared lost. A checkpoint, a stop, a killed worker and a silent node during that wait.
`--from-copies` with a node away, and from mirrors over a stand-in for ssh. Output given by `>>`, `3>>` and `4>`. The promise check's `from-copies` trials.

**Changed tests.** `lost-log-and-home-lose-what-job-first-changed` asks for a halt where it asked for status 0, which nothing could give. It still refuses the wrong answer, and now also a needless halt.
`damaged-spare-log-halts-without-a-remedy` now follows the whole of the remedy that the message gives, and checks the same result.

**Weak.** The call goes straight to every store, with a thread for each, and was tried with no more than six nodes.
