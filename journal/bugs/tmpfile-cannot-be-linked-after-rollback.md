# tmpfile-cannot-be-linked-after-rollback

**Showed.** After a rollback, `linkat` of a file from `O_TMPFILE` failed with `ENOENT`. The inventory met that now and then.

**Cause.** Files now go back in their own inodes. This one had been given a name since the checkpoint, and Linux allows that only once.

**Fix.** A file that had no name at the checkpoint is made anew, as it was before.

**Test.** `tests/bugs/cases/tmpfile-cannot-be-linked-after-rollback`.
