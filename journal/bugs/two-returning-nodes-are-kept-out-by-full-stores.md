# `two-returning-nodes-are-kept-out-by-full-stores`

**Found by** a review of the fix for [one returning node](returning-node-is-kept-out-by-full-stores.md).

**Showed.** Five stores had 4.7 times the heap. Two nodes were lost and came back, but neither was taken back, and no checkpoint was made again.

**Cause.** The checkpoint of a take-back borrowed only the first node's disk. Each failed attempt also counted against its node, so the two rested in turn.

**Fix.** It borrows the disks of all that are back, and no node is blamed for a checkpoint that lacked disks.

**Cost.** If all the disks together are still too small, the attempt is made again at each checkpoint, or after 30 s.

**Test.** `tests/bugs/cases/two-returning-nodes-are-kept-out-by-full-stores`.
