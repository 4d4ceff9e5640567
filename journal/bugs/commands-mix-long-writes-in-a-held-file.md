# `commands-mix-long-writes-in-a-held-file`

**Found by** a review of [the fix for threads](held-file-mixes-threads-writes.md).

**Showed.** Four commands each write one line of 200 KB to the job's log. The lines are mixed, and the status is 0.

**Cause.** Commands write to a pipe in the log's place. Linux lets another writer in whenever that is full, and it held 64 KiB.

**Fix.** The pipe grows to 1 MiB when a command is given it, and all that is found there at once goes to the log in one write. [More than that can still mix](commands-that-fill-their-pipe-mix-in-a-held-file.md).

**Cost.** 256 of the user's 16,384 pages for pipes.

**Test.** `tests/bugs/cases/commands-mix-long-writes-in-a-held-file`.
