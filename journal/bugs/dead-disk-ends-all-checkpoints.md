# One dead disk ended all checkpoints

**Showed.** After one node's disk gave EIO, every checkpoint failed, with one warning. A recovery dropped the node, though it could still compute.

**Cause.** A checkpoint needed every member's store, and a node could write its part only to its own.

**Fix.** The store is left out. Its node sends its part to two other stores. See [the journal](../failures/failed-disks.md).
