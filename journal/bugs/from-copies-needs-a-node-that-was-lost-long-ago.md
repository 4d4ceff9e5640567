# `from-copies-needs-a-node-that-was-lost-long-ago`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A job on two nodes loses one for good. It is stopped, and resumed with --hosts naming only the other. Later the job's directory is lost. Its only node has all of the last checkpoint, so `resume --from-copies` should go on, and did before 0d7910b5. It asks for the lost node, even with --trust-copy.

**Cause.** crates/launcher/src/commit/coordinator/steps.rs:35 keeps the old roll at every opening on one machine, and a salvage needs more than half of each roll. Read; the outcome fits it.

**Fix.** The rolls are kept only while the job has a node that may come back. One that is resumed with just the survivor drops them, as after a drain, and needs no option. The bug came with the fix of `whole-copy-on-a-restarted-node-cannot-be-resumed`. See [the rolls](../failures/renewing-the-rolls.md).

**Test.** `tests/bugs/cases/from-copies-needs-a-node-that-was-lost-long-ago`.

**Cost.** If the survivor then loses its disk and the other node comes back, `resume` needs `--trust-copy`: see `whole-copy-on-a-node-that-was-left-out-cannot-be-resumed`.
