# `bad-link-of-a-bundle-halts-the-job`

**Found by** a test of many nodes and threads.

**Showed.** Two racks of 8 nodes are joined by a bundle of 8 links, which are chosen by a hash of the two addresses. One link goes dead in silence. So each node cannot reach just one node of the other rack: 8 pairs of 120. The launcher reaches all. The job should go on with one node of each pair, or with one rack, as it does if the whole bundle is cut. It learns of one pair in each attempt, of 9 s. After the sixth it halts: "it has failed again and again". So it is on 32 nodes, with 8 groups of two by two.

**Cause.** An attempt ends at its first complaint, and `sides` probes only from those two nodes (crates/launcher/src/steward/mod.rs:153), so it finds no other pair. An attempt that names a new quarrel is not "news", since it has an accuser (crates/launcher/src/driver.rs:246), so each counts towards FALSE_STARTS, which is 6. Read, and it agrees with the six `failure` events of --log.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/bad-link-of-a-bundle-halts-the-job`.
