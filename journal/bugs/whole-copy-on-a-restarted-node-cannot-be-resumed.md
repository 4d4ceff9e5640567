# `whole-copy-on-a-restarted-node-cannot-be-resumed`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A job on two nodes has a confirmed checkpoint. Node 0 is down for a while, and keeps its disk. The job runs on node 1, and is stopped. Node 0 comes back. Later node 1 loses its disk. Node 0 has a sound copy of all of the last checkpoint, and the record is whole and names it. Only one disk was lost, so `resume` should go on. It gives 125 for ever: "fewer than half of the former nodes can be fenced". So does --trust-copy. `--from-copies --trust-copy` says "try again". No command can go on with the job.

**Cause.** An epoch on one machine makes that machine the record's only roll (crates/protocol/src/commit/leader.rs:264), though it can commit nothing. leader.rs:256 then asks for that one store, which an empty disk no longer is. Read, and the outcome fits.

**Fix.** An epoch on one machine leaves the rolls as they were, if another of their stores was lost and not drained. See [the rolls](../failures/renewing-the-rolls.md).

**Test.** `tests/bugs/cases/whole-copy-on-a-restarted-node-cannot-be-resumed`.

**Cost.** While that other node is down, each `resume` waits 8 s for its lease.
