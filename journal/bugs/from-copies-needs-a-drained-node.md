# `from-copies-needs-a-drained-node`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A job on two nodes has one drained, which is then given back with its disk. Later the launcher's machine is lost, with the job's directory. The job's only node is up, and has all of the last checkpoint. `resume --from-copies` should go on. It asks for the drained node, even with --trust-copy, so the job is lost. With NODES=3 it asks for the drained node too, until the next checkpoint, but there --trust-copy gets past.

**Cause.** The marks point to a copy of the record that lists the former roll as well (crates/protocol/src/commit/leader.rs:211). Only the record itself drops that roll (:264). No new copy is published until the next commit, and a job on one machine makes none. Read, and the outcome fits.

**Fix.** After an opening that changed the roll, a renewal points the marks to a copy of the record that has only the new one. `drain` answers after that. See [the rolls](../failures/renewing-the-rolls.md).

**Test.** `tests/bugs/cases/from-copies-needs-a-drained-node`.

**Cost.** The renewal uses up a checkpoint's number.
