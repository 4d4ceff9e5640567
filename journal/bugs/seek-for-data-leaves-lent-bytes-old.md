# `seek-for-data-leaves-lent-bytes-old`

**Found by** a check of a record against the promises.

**Showed.** A job reads a file in small pieces. Another process overwrites that, and then fills a block of a sparse file, for which the job waits with `lseek(SEEK_DATA)`. The job's next `read` gives the old bytes, in most rounds. Natively it never does.

**Cause.** crates/origin/src/files/loans/mod.rs `news_in` takes only `SEEK_END` for news, so `SEEK_DATA` and `SEEK_HOLE` recall no stale loan. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/seek-for-data-leaves-lent-bytes-old`.
