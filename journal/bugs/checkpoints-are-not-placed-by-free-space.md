# Checkpoints were not placed by free space

**Showed.** A heap that fitted no one disk had no checkpoint, however empty the other disks were.

**Cause.** A node's part was one segment, at two stores that were chosen without regard to room.

**Fix.** A part is divided into stripes, and what its usual stores have no room for goes to others. See [the journal](../failures/checkpoint-pipeline.md).
A second checkpoint of a heap that has all changed still needs room for four copies.
