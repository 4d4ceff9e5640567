# A new file was mapped as the loader's old cache

**Showed.** After `ldconfig`, a file that got the old cache's inode number showed the cache's bytes when it was mapped.

**Cause.** Mapped files are known by their inodes. For the cache only a copy is held open, so its inode could be used again.

**Fix.** The copy is not entered under the original's inode.

**Test.** `tests/bugs/cases/new-file-is-mapped-as-the-old-loader-cache`.
