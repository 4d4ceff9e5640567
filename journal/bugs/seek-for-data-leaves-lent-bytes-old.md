# `seek-for-data-leaves-lent-bytes-old`

**Found by** a check of a record against the promises.

**Showed.** A job reads a file in small pieces. Another process overwrites that, and then fills a block of a sparse file, for which the job waits with `lseek(SEEK_DATA)`. The job's next `read` gives the old bytes, in most rounds. Natively it never does.

**Cause.** crates/origin/src/files/loans/mod.rs `news_in` takes only `SEEK_END` for news, so `SEEK_DATA` and `SEEK_HOLE` recall no stale loan. Only read.

**Fix.** Every seek is news but those by `SEEK_SET` and `SEEK_CUR`. [The read of a mapped page](mapped-page-leaves-lent-bytes-old.md) had the same mistake.
Of the other calls that are no news, only a `write` could tell anything: one to a full pipe returns once its reader has read. That was only read, and is left, since it would cost every write to a stream a look at each loan.

**Cost.** Such a seek costs an `fstat` for each file that is lent for reading.

**Test.** `tests/bugs/cases/seek-for-data-leaves-lent-bytes-old`.
