# `failed-lock-hides-a-paused-launcher`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** `flock` gives a launcher ENOLCK, as while a file server's lock service is down. It runs with no warning. Later it is paused, and `resume` takes over on the same machine. Locks work for that one. It takes the first for dead, and keeps the output's inode, which the first still has open. A write that the first had begun would land in the finished output. That late write was not shown.

**Cause.** crates/rollback/src/launch.rs:66 ignores the failure, and :140 takes an unlocked sign of life for a dead launcher's. Read, and confirmed by the control.

**Fix.** A launcher that cannot lock its sign of life gives it a name that no kernel claims, so it counts as alive.

**Cost.** Its successor gives written files new inodes, even if it is dead.

**Test.** `tests/bugs/cases/failed-lock-hides-a-paused-launcher`.
