# Another process's sync used up the news of a lost write

**Showed.** After someone else's `sync FILE` had been told of the quota, a checkpoint was committed, and the job went on to status 0 with its output cut short.

**Cause.** The checkpoint synced through a new description, and the kernel tells those only of errors that nobody has heard of.

**Fix.** It then asks the program's own descriptions too, where a file system can refuse a write late. An error halts the job.

**Test.** `tests/bugs/cases/others-sync-uses-up-a-write-error`.
