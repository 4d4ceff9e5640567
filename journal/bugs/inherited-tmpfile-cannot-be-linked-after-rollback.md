# inherited-tmpfile-cannot-be-linked-after-rollback

**Showed.** The program inherited a file from `O_TMPFILE` and named it. After a rollback, `linkat` failed with `ENOENT`.

**Cause.** An inherited file goes back in its own inode, since others hold it, and Linux never links one that has lost its last name.

**Fix.** Before that name goes, the file gets a link in the undo directory, which the program does not count. If that is on another file system, the job halts, and can be
resumed with a new, empty file: a new inode would hide the result from whoever holds the old.

**Test.** `tests/bugs/cases/inherited-tmpfile-cannot-be-linked-after-rollback`.
