# rollback-to-the-start-deletes-older-file

**Showed.** Before the first checkpoint, a rollback past a child deleted an older file that had been moved into a new directory.

**Cause.** A file's birth was compared with the time of a checkpoint, and there was none.

**Fix.** [No such file is deleted](rollback-after-a-child-deletes-others-new-file.md), whatever its age.

**Test.** `tests/bugs/cases/rollback-to-the-start-deletes-older-file`.
