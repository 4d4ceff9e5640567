# `reader-of-a-file-that-never-comes-back-gets-a-part`

**Found by** a review of [a neighbouring fix](recovery-parts-a-reused-name-from-its-reader.md).

**Showed.** A job makes a file by a name that differs in each run, renames it and goes on writing. After a recovery its reader gets a part and a clean end, and the status is 0.

**Cause.** The old inode waits for a name that the job never makes again.

**Fix.** The job halts at its end if another file has that name, and a reader that can be seen still has the old one. `resume` goes on.

**Cost.** That halt, which loses the work since the last checkpoint. A reader on another machine, or another user's, cannot be seen.

**Test.** `tests/bugs/cases/reader-of-a-file-that-never-comes-back-gets-a-part`.
