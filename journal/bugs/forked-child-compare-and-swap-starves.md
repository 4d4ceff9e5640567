# `forked-child-compare-and-swap-starves`

**Showed.** two threads keep adding to a shared counter, and a forked child adds to it in a loop of compare-and-swap. It hardly ever wins.

**Cause.** the child's load and its swap each take a trip to the word's node, and the threads change the word in between.

**Tried.** nothing was built. No retry can win, since the threads change the word every few nanoseconds, and no trick as for a sum is right, since the new value is any function of the old. The threads must be kept from the page from the child's load to its swap. The coherence protocol has no hold against a node's own threads, and to stop them all, as `fork` does, would have to last across the child's instructions, any of which may wait for one of them.

**Fix.** After a lost swap the job's threads are stopped for the child's next 16 accesses at most, and never across a call. If that does not help, as at a lock that is held, it is tried ever more seldom (`worker/src/guest/child/contest.rs`).

**Test.** `tests/bugs/cases/forked-child-compare-and-swap-starves`.

**Cost.** The job stands still for about a millisecond for each contest.
