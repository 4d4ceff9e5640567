# A restore undid the program's `fsync`

**Showed.** A file that the program had synced was all zeroes after a stop, a resume, exit 0 and a loss of power.

**Cause.** The restore replaced the synced inode with one that was only in the page cache.

**Fix.** The new inode is synced before it takes the name. Its directory is synced before the next commit or the exit.

**Test.** `tests/bugs/cases/restore-undoes-fsync`.

**Cost.** A restore waits for each rebuilt file to reach the disk.
