# A job that fits halted for small mirrors

**Showed.** A heap of 44 MiB, on two hosts with disks of 64 MiB, halted as out of memory. It used to commit and finish. So did it on four hosts of which one had a full disk.

**Cause.** To mend `job-outgrows-its-mirrors`, nodes with small disks were held to five sixteenths of the disks' room. But a heap that is even, or that changes little, commits with far less room than that allows for.
One missing mirror halved the limit, so a takeover or a requeue could halt a job on disks of the advised size. A heap just under the limit was left to evict all the time.

**Fix.** The limit is taken out. The warning at the start stays, and now also names `--memory-per-node`, which spreads a heap in the same way for a user who knows its size.
To lift the limit when it is reached would still cost a rollback, and would not help a heap just under it.

**Test.** `tests/bugs/cases/job-that-fits-halts-for-small-mirrors`.

**Cost.** `job-outgrows-its-mirrors` is open again. A heap that is too large for its disks runs on without checkpoints, with a warning at the start and at each failure.
A case that wanted it to halt is gone: a job is promised to go on when a checkpoint fails for a full disk.
