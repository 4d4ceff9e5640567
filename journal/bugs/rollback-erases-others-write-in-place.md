# A rollback erased another's write in place

**Showed.** Two tasks each filled their own slot of one older file. A rollback erased the other's slot, with no warning.

**Cause.** Only what may have been appended was set aside.

**Fix.** For a file that the job neither made nor emptied, a restore first sets aside every block that it will overwrite or cut, whoever wrote it.

**Test.** `tests/bugs/cases/rollback-erases-others-write-in-place`.

**Cost.** Room in the job's directory for those blocks, at each rollback.
