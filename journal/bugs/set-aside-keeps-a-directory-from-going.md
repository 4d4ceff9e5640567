# What a restore had set aside kept a directory from being removed

**Showed.** After a rollback with `--rerun-children`, the program's removal of its temporary directory failed with `ENOTEMPTY`.

**Cause.** Listings hide `tessellate-set-aside-*`, so the program could not know that the directory held one.

**Fix.** If a directory that is about to go holds nothing else, they move up out of it, with a warning.

**Test.** `tests/bugs/cases/set-aside-keeps-a-directory-from-going`.

**Cost.** Each `rmdir` opens and reads the directory first.
