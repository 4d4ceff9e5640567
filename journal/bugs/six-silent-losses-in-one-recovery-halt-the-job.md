# `six-silent-losses-in-one-recovery-halt-the-job`

**Found by** a test of many nodes and threads.

**Showed.** Six of 16 nodes fall silent one after another, each while the recovery from the last is loading, as when a rack is switched off machine by machine. With a large heap a load takes 20 s or more, so that needs no luck. Ten sound nodes are left, with a copy of everything. The job halts: "it has failed again and again". If the same nodes are killed at the same moments, so that their ports refuse, it goes on.

**Cause.** six-losses-in-one-recovery-halt-the-job was mended by not counting a node's first loss, but only if it has no accuser (crates/launcher/src/driver.rs:246). A silent node is nearly always reported first by another worker ("for node 12, silent for 8s"), and so has one. Each then counts towards FALSE_STARTS. Read, and the `failure` events fit.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/six-silent-losses-in-one-recovery-halt-the-job`.
