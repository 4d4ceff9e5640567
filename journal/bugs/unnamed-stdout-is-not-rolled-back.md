# Standard output without a name was not rolled back

**Showed.** With output in a deleted file, every line was there twice after a recovery.

**Cause.** A file without links was taken for the job's own, so no copy of it was kept.

**Fix.** A given file is never taken for one that the job made. A later launcher knows it by its inode and time of birth.

**Test.** `tests/bugs/cases/unnamed-stdout-is-not-rolled-back`.
