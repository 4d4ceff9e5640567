# `bad-link-of-a-bundle-halts-the-job`

**Found by** a test of many nodes and threads.

**Showed.** Two racks of 8 nodes are joined by a bundle of 8 links, which are chosen by a hash of the two addresses. One link goes dead in silence. So each node cannot reach just one node of the other rack: 8 pairs of 120. The launcher reaches all. The job should go on with one node of each pair, or with one rack, as it does if the whole bundle is cut. It learns of one pair in each attempt, of 9 s. After the sixth it halts: "it has failed again and again". So it is on 32 nodes, with 8 groups of two by two.

**Cause.** An attempt ended at its first complaint, and only those two nodes were asked whom they could reach. An attempt that named a new pair still counted as a false start.

**Fix.** The next epoch is chosen after [one sounding of all links](../failures/sounding-the-links.md), which finds all eight pairs. Threads ran again after 12 s, and one attempt.

**Test.** `tests/bugs/cases/bad-link-of-a-bundle-halts-the-job`.
