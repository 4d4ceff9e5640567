# `remove-clears-a-failed-job-while-etcd-is-away`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A program fails, and its checkpoint is kept on two standing nodes. Its record is in etcd, which is down when `remove` is run. That should be refused. It deletes the directory, says nothing and exits 0. The program's memory stays on the nodes' disks, and no command lists it any more.

**Cause.** crates/launcher/src/remove.rs:41 takes a job whose note says "finished" to have nothing left. A failed one says so too. Read, and the outcome fits.

**Fix.** A job counts as finished only if it gave 0, or has no undo log left.

**Test.** `tests/bugs/cases/remove-clears-a-failed-job-while-etcd-is-away`.
