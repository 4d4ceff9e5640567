# A node that used its own mirror was lost

**Showed.** One node's disk was full, broken or missing. At each checkpoint another, healthy node was lost: "node 2 is not its peer".

**Cause.** With fewer mirrors than nodes, a node may send its second copy to its own. It probed the node beside that store, so it called itself, and was refused.

**Fix.** A node does not probe itself.

**Test.** `tests/bugs/cases/no-disk-for-the-second-copy`, which now takes a second checkpoint and allows no recovery.
