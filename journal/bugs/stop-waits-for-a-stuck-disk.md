# A stop waited for a stuck disk for ever

**Showed.** A node's disk stuck during a checkpoint, and SIGTERM then did not end the job.

**Cause.** Only the checkpoint of a `drain` or a `join` was watched, and not one that such an order was waiting behind.

**Fix.** Every save is watched. Once a node's has stood still for 34 s, a waiting stop goes without its checkpoint, and a waiting `drain` or `join` fails.

**Test.** `tests/bugs/cases/stop-waits-for-a-stuck-disk`.

**Cost.** If that disk would have come back, the work since the last checkpoint is lost all the same.
