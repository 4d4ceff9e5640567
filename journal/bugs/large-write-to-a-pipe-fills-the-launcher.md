# `large-write-to-a-pipe-fills-the-launcher`

**Found by** a test of the fix that keeps writes whole.

**Showed.** A program on three nodes of 500 MB prints a table of 1 GiB with one `fwrite`, down a pipe. The launcher takes 2,050 MiB of its own for that, where release 0.4.0 took 12. No budget leaves room for it, so under a scheduler's limit the job would be killed, and again at each try. Linux takes up to 2 GiB in one write.

**Cause.** `LongWrite::Held` (crates/origin/src/files/write.rs:238) collects the whole write in memory, and `Spool::add` copies it. For a log or a terminal, `next_portion` (crates/streams/src/release.rs) reads it whole once more. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/large-write-to-a-pipe-fills-the-launcher`.
