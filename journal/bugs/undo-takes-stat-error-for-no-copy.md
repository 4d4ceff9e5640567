# An error was taken for "no copy"

**Showed.** One `stat` in the undo directory failed with `ESTALE`. The file was not put back, and the program's write was made twice.

**Cause.** Whether a file had been kept was asked of `exists()`.

**Fix.** The log says that there is a copy. If it cannot be read, the job halts, and the same command can be given again.

**Test.** `tests/bugs/cases/undo-takes-stat-error-for-no-copy`.
