# `large-write-to-a-pipe-fills-the-launcher`

**Found by** a test of the fix that keeps writes whole.

**Showed.** A program on three nodes of 500 MB prints a table of 1 GiB with one `fwrite`, down a pipe. The launcher takes 2,050 MiB of its own for that, where release 0.4.0 took 12. No budget leaves room for it, so under a scheduler's limit the job would be killed, and again at each try. Linux takes up to 2 GiB in one write.

**Cause.** `LongWrite::Held` (crates/origin/src/files/write.rs:238) collects the whole write in memory, and `Spool::add` copies it. For a log or a terminal, `next_portion` (crates/streams/src/release.rs) reads it whole once more. Read, and the control confirms it.

**Fix.** A long write is gathered in a scratch file, and a log or a terminal is given it by one `write` from a mapping of the spool. So is the refill of a log. Unless it goes to a file, a write that outgrows a sixth of the free room is taken in parts, so that checkpoints can come between them.

**Cost.** Such a write is copied once more on the job's disk. On a full disk, one to a file still stays in memory.

**Test.** `tests/bugs/cases/large-write-to-a-pipe-fills-the-launcher`.
