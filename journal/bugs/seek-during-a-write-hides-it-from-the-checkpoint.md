# `seek-during-a-write-hides-it-from-the-checkpoint`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** One thread writes a record while another moves the same descriptor's offset away and back. The program sees all 150 records in its files. A checkpoint is confirmed, and the job is stopped. `resume` puts the older bytes back over some of the records, and gives 0 with no warning.

**Cause.** `on_content` notes the blocks at the offset before the write, and only compares the offset afterwards (crates/origin/src/files/guard.rs:230). With one seek on each side of the write, it lands in blocks that nobody noted. Those are neither saved nor logged. Read, and the control confirms it.

**Fix.** A read, write or seek takes a turn at its description's offset, and a write at the bytes that it changes (`origin/src/files/loans/turns.rs`). A long transfer keeps its turn until its last message, and no loan is out meanwhile. To make each one real call instead was rejected: a thousand threads could then need 2 GB each of the launcher's memory.

**Test.** `tests/bugs/cases/seek-during-a-write-hides-it-from-the-checkpoint`.

**Cost.** Long transfers at one offset, or to the same bytes, no longer overlap. They do not on Linux either.
