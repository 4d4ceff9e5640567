# `dead-data-stops-checkpoints-after-a-loss`

**Found by** a test of checkpoints that save only what has changed.

**Showed.** A third of a checkpoint is dead when one of four nodes is lost. The other disks have 4.6 times the heap, where four are promised to do. The program then changes every page, and every checkpoint fails with "its disk is full".

**Cause.** `Disks::cleaning` (crates/launcher/src/commit/cleaning.rs) leaves half of the disks free, but half of those that the job has at that cut. The dead data is copied to the three with the rest, and only a checkpoint that fits can clear it away. Read, and the stores' sizes fit.

**Fix.** The room for dead data is counted on the disks that would be left without the largest quarter, or at least one.

**What failed.** One run in seven still failed. The heap's size came only from heartbeats, which can be a second old, so a young job seemed to have room. The last checkpoint's size now counts too.

**Cost.** Disks of under eleven times the heap make checkpoints write more, where it was eight.

**Open.** The case has since held 18 times of 18, which is too few to show that cure, so it stays in the list.

**Still so.** A larger loss can leave too little room. See [saving what has changed](../failures/saving-what-changed.md#what-is-left).

**Test.** `tests/bugs/cases/dead-data-stops-checkpoints-after-a-loss`.
