# A job without checkpoints vouched for output that had been emptied

**Showed.** `tessellate resume DIR > out` of a finished job exited 0, and left `out` empty.

**Cause.** Such a job tracks no files, so its record listed none.

**Fix.** It lists standard output, if that is a file. The files that the program opened itself are still unknown.

**Test.** `tests/bugs/cases/finished-job-without-checkpoints-vouches-for-emptied-output`.
