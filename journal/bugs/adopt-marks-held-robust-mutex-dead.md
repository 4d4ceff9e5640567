# adopt-marks-held-robust-mutex-dead

**Showed.** Another process was told that the owner of a robust mutex in a file had died, while the adopted program held it.

**Cause.** The original's threads ended with their robust lists still registered, so the kernel marked the word.

**Fix.** Each drops its list before any ends.

**Test.** `tests/bugs/cases/adopt-marks-held-robust-mutex-dead`.
