# Another's sync hid a write error from a job without checkpoints

**Showed.** The program left a file open on a network file system. Another process's sync was told of the lost write, and the job gave 0.

**Cause.** Only the undo tracker asked the open descriptions.

**Fix.** `Files::ask_writers` does so at the exit of every job, and on local disks too.

**Test.** `tests/bugs/cases/others-sync-hides-a-write-error-without-checkpoints`.
