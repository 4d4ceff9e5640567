# An old write error halted a job

**Showed.** Another process's write had failed before the job began. The job halted at its exit.

**Cause.** `syncfs` tells of any failure that no `syncfs` has told of, however old.

**Fix.** A new job syncs each local disk once, just before its first write there or its first child, and passes over the result. It stops doing so once a failure could be its own:
see `old-write-error-on-another-disk-halts-a-job`.

**Test.** `tests/bugs/cases/old-write-error-halts-a-job`.

**Cost.** That first `open` or child waits for what others have written to the disk, [for 3 s at most](first-write-waits-for-others-data.md).
