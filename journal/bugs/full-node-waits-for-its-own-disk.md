# A full node waited for its own disk

**Showed.** A heap on one node was saved at the speed of one disk, while all but two stood idle.

**Fix.** Such a node gets relief stripes at other pairs of stores. See [the journal](../failures/checkpoint-pipeline.md).
