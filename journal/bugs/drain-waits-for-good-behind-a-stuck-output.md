# `drain-waits-for-good-behind-a-stuck-output`

**Found by** a test of the saves before a change of members.

**Showed.** The drive that has the program's output sticks, and a node is drained. With over 16 MiB to save on a node, `drain` has neither ended nor failed after 90 s, and nothing is said. Release 0.4.0 fails it after 34 s, and says that a disk is stuck.

**Cause.** `take_round` (crates/launcher/src/epoch/rounds/take.rs) tells `Hold` of the order only in the round that holds the threads. In any other, `is_hopeless` takes the order for a stop, and does not count the launcher's own stall. Read, and the control fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/drain-waits-for-good-behind-a-stuck-output`.
