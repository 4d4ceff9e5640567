# A rollback lost a line that another process appended on tmpfs

**Showed.** Another process had the file open, and appended just before the rollback cut it. The line was nowhere.

**Cause.** With no lease and no `FALLOC_FL_COLLAPSE_RANGE`, the file was cut all the same.

**Fix.** It is not cut. Its name gets a new inode, and the old one is kept as `tessellate-set-aside-*-old`.

**Test.** `tests/bugs/cases/line-appended-by-holder-is-lost-on-other-file-systems`.

**Cost.** Room for a second copy. That process's later lines go to the kept file.
