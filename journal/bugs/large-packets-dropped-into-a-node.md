# A node that got no large packets hung the job

**Showed.** Every packet of over 1,400 bytes into one of four nodes was dropped. After 85 s the job still stood still and said "running", in two runs of two.

**Cause.** The sender of a page waited, and dialled again every 3 s. Each new connection began with the node's old acknowledgement, which counted as a sign of life.
The node itself had had its request acknowledged, so it was not waiting, and neither end ever reported 8 s of silence.

**Fix.** Bytes that have come before are no sign of life within a connection's first 16 KiB (`net/src/mesh/inbox.rs`). The node is now left out after 9 s.
If it is the one that reports the others, healthy nodes are left out first and come back: with node 0 that took 40 s.

**Test.** `a_path_that_drops_only_large_packets_is_reported`, in `crates/net/tests/net/breaks.rs`.
