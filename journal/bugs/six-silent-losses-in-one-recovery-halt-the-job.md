# `six-silent-losses-in-one-recovery-halt-the-job`

**Found by** a test of many nodes and threads.

**Showed.** Six of 16 nodes fall silent one after another, each while the recovery from the last is loading, as when a rack is switched off machine by machine. With a large heap a load takes 20 s or more, so that needs no luck. Ten sound nodes are left, with a copy of everything. The job halts: "it has failed again and again". If the same nodes are killed at the same moments, so that their ports refuse, it goes on.

**Cause.** A node's first loss was not counted as a false start, but only if it had no accuser. A silent node is nearly always reported first by another worker, and so has one.

**Fix.** An attempt counts towards the halt only if its failure names no new node, as accused or as accuser (`Pool::suspect`).

**Cost.** A job that can never start may make one more attempt for each node before it halts.

**Test.** `tests/bugs/cases/six-silent-losses-in-one-recovery-halt-the-job`.
