# `seek-during-a-write-hides-it-from-the-checkpoint`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** One thread writes a record while another moves the same descriptor's offset away and back. The program sees all 150 records in its files. A checkpoint is confirmed, and the job is stopped. `resume` puts the older bytes back over some of the records, and gives 0 with no warning.

**Cause.** `on_content` notes the blocks at the offset before the write, and only compares the offset afterwards (crates/origin/src/files/guard.rs:230). With one seek on each side of the write, it lands in blocks that nobody noted. Those are neither saved nor logged. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/seek-during-a-write-hides-it-from-the-checkpoint`.
