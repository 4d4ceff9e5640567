# `many-mapped-files-crawl`

**Found by** a test of files and streams.

**Showed.** A program maps 4,000 small inputs to read, as the shards of an index, and keeps them mapped. Natively that takes 0.05 s. With no fault and one thread it takes 100 s, and four times as long for twice the files. From then on each open, read, seek or stat of ANY file costs some microseconds for each mapped file. No warning names the cause.

**Cause.** origin/src/files/mapped/watch.rs:521. `follow_up` looks at every mapped file after each call that may bring news, with an `fstat`, two readings of the thread's CPU clock and several locks for each. `note_cost` weighs each file alone, so it never sees the sum. Confirmed by perf.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/many-mapped-files-crawl`.
