# A job on another machine deleted temporary stores

**Showed.** With `TMPDIR` on a network file system, a second job removed the stores of one that was running.

**Cause.** A directory that could be locked was taken for abandoned, but such a lock is seen through one mount only.

**Fix.** The directory notes the machine and the device through which it was locked, and is removed only by a launcher that has the same.

**Test.** `tests/bugs/cases/job-on-another-machine-deletes-temporary-stores`.

**Cost.** What a killed job leaves is cleared only from its own machine.
