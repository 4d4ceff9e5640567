# `deleted-temporary-files-leave-notes`

**Found by** a test of files and streams.

**Showed.** A program writes and deletes one temporary file after another. Each leaves 384 bytes in the undo directory, and about 125 in the launcher, that no checkpoint frees: 80,000 left 30 MB and 10 MB. At the 1,000 a second that it reached, a night leaves 22 GB and 7 GB. A recovery then reads all those notes into memory.

**Cause.** Each file had a place among the notes for the whole epoch.

**Fix.** A commit frees the places of files that have gone, and later files get those. The notes grow no larger than the most files that the job has had between two commits.

**Cost.** One more pass over the job's files at each commit.

**Test.** `tests/bugs/cases/deleted-temporary-files-leave-notes`.
