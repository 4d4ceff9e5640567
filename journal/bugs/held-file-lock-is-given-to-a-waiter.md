# `held-file-lock-is-given-to-a-waiter`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job holds a `flock` from start to end, and under it picks the first free name. Another process follows the same rule, and waits for the lock. At `tessellate drain`, or when a worker is killed, the waiter gets the lock, picks the same name, writes and lets go. The job takes its lock again, and overwrites that result. Status 0, and no warning. A waiter is always woken, so no luck is needed. One that holds the lock for longer halts the job instead.

**Cause.** crates/origin/src/epoch.rs:327 closes all descriptors at the end of each epoch, which drops their locks. crates/origin/src/files/saved/rebuild.rs:296 takes them again. `join`, a warned node and a node that is taken back end an epoch too. Confirmed by the fix.

**Fix.** No descriptor of a locked file is closed between epochs, by the origin or by the restore. The next epoch goes on with the descriptions that hold the locks. A new launcher takes them before it changes a file.

**Cost.** A few descriptors for each recovery, until the program closes a file that it has locked by `fcntl`.

**Test.** `tests/bugs/cases/held-file-lock-is-given-to-a-waiter`.
