# A job's first write or child waited for others' data

**Showed.** On a local disk that others keep dirty, a job's first `open` to write, or its first child, waited for all of that to be written, however long it took. So did a job without a directory.

**Cause.** The sync that [uses up old failures](old-write-error-halts-a-job.md) was made in the program's call.

**Fix.** It is made in the background, and the program waits for 3 s at most. If the sync is slower, the job keeps a directory that it opened beforehand, so it still hears of every failure.

**Test.** `tests/bugs/cases/first-write-waits-for-others-data`.

**Cost.** After a slow sync, an older failure halts the job once, as in `old-write-error-on-another-disk-halts-a-job`.
