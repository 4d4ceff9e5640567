# `old-copies-stay-in-one-rack`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** Four standing nodes are in two racks, a and b. A node of rack b is drained for a moment, and joins again. The program writes a file meanwhile. With all four nodes back, three more checkpoints are confirmed. Then rack a is lost. The job should go on in rack b. But both copies of the segment that holds that file are in rack a, and every later checkpoint builds on it. So the job halts: "both copies ... are gone". By reading, a node that reboots and is taken back, or a job that grows by `join`, goes through the same steps.

**Cause.** With three nodes, the partner of the first is its neighbour in the same rack (crates/launcher/src/commit/ring.rs:32), though the other rack has a node. crates/protocol/src/commit/copies.rs:57 is then content with any two machines, so neither a `join` nor a commit ever moves those copies. Memory is saved afresh in each epoch, but files and libraries are not. Confirmed by the stores' listings, which the log shows.

**Fix.** A mend now makes a third copy of any segment that is all in a domain with at most half of the members (`dispersals`). Mends run at each change of members and every 10 s. A commit does not wait for that copy. Making `partner` prefer another domain outright was rejected: one node beside 31 of another rack would take the whole checkpoint, and no job outlasts the larger rack anyway. A mend also no longer gives up on all segments when one has no copy.

**Test.** `tests/bugs/cases/old-copies-stay-in-one-rack`.

**Cost.** Such a segment has three copies until it is replaced.
