# `rejoined-nodes-leave-both-copies-in-one-rack`

**Found by** a review of the fix for [a restarted node's copies](restarted-node-shares-its-copies-with-its-neighbour.md).

**Showed.** Of six nodes in two racks, two are drained, and join again after a stop. The second rack is then lost, and both copies of a part with it.

**Cause.** Even in the right order, a ring of five has partners two places apart, which is too close for six. Such a segment stayed where it was for as long as it was needed, unless
the nodes had `--domain`. And a lost copy was made again only a third of the ring away, though the promise is a half.

**Fix.** One rule, in `protocol/commit/copies.rs`: no run of up to half of the members, in the user's order, may hold every copy. A new copy goes that far, and a segment that breaks
the rule gets a third one. That is done before a `join` is answered, and at each inspection.

**Cost.** When a node returns to an odd number of members, up to half of the segments that were written meanwhile are copied once more. Such a copy is not made on a disk that is over half full.

**Test.** `tests/bugs/cases/rejoined-nodes-leave-both-copies-in-one-rack`, and every pair of holders among up to 11 members in `copies.rs`.
