# Another process's sync hid a lost write from a job's end

**Showed.** A program exited with its output still open, after someone else's `sync FILE` had been told of the quota. The status was 0, and the file was short.

**Cause.** [Only a checkpoint](others-sync-uses-up-a-write-error.md) asked the program's own descriptions. The exit closed them unasked.

**Fix.** The exit asks them first.

**Test.** `tests/bugs/cases/others-sync-hides-a-write-error-at-exit`.
