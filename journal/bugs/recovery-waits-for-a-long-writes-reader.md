# `recovery-waits-for-a-long-writes-reader`

**Found by** a test of the fix that keeps writes whole.

**Showed.** A program has printed 6 MiB in one write, under `2>&1 | READER`, and the reader takes 130 KB a second. A worker is killed while that is released. The whole job stands still for 45 s, until the reader has had the last byte. Release 0.4.0 ran again after 2 s. The wait grows with the write.

**Cause.** The launcher says that it has lost a node, and `tell` waits for the floor. It should wait 2 s at most, but `Floor::keep` (crates/hostfs/src/floor.rs:60) dates the claim anew at each step of the release. Read, and the control confirms it.

**Fix.** While a write of held output is under way on that stream, the launcher only notes its messages, and they follow that write. For a write of the program's own it waits 2 s at most.

**Cost.** Such a message comes late. One that is still noted when the launcher exits is written then, in the middle of that write.

**Test.** `tests/bugs/cases/recovery-waits-for-a-long-writes-reader`.
