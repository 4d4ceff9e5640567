# A locked input changed its inode's number

**Showed.** After a recovery SQLite took its database for moved, and failed.

**Cause.** Taking the lock again overwrote the file's saved identity with the real one, before the restore had used it.

**Fix.** The restore keeps the saved attributes for itself.

**Test.** `tests/bugs/cases/locked-input-changes-inode-number`.
