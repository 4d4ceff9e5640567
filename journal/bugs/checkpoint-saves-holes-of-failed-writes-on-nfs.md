# A checkpoint saved the zeroes that failed writes had left

**Showed.** A job was stopped before the `fsync` that would have reported its quota. It went on from that checkpoint to status 0, with zeroes in its
output.

**Cause.** A checkpoint read the job's files back without asking whether the writes had arrived. So did the spools of held output, of piped input and
of blocks copied aside.

**Fix.** Each changed file is synced before it is saved. An error halts the job, because our sync uses it up and the program's `close` would no longer
get it. If the program's own sync gets there first, that checkpoint fails. The spools are synced before they are
relied on, where a file system can refuse a write late.

**Test.** `tests/bugs/cases/checkpoint-saves-holes-of-failed-writes-on-nfs`.

**Cost.** A checkpoint waits for the changed files to reach the disk. With the job's directory on a network file system, pipes are synced
every MiB.
