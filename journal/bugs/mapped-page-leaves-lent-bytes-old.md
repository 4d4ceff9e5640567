# `mapped-page-leaves-lent-bytes-old`

**Found by** a look for the mistake of [`seek-for-data-leaves-lent-bytes-old`](seek-for-data-leaves-lent-bytes-old.md) elsewhere.

**Showed.** Another process overwrites a file that the job reads, and then marks one that the job has mapped. The job found the mark at its first touch of that page, and then read the old bytes, in 22 of 30 rounds.

**Cause.** `news_in` did not take the read of a mapped page for news, so no stale loan was recalled.

**Fix.** It is news, as a `read` of another file is.

**Cost.** While a file is lent for reading, each read of an extent of a mapped file costs an `fstat` for each loan. On tmpfs it ends those loans, which must be earned again.

**Test.** `tests/bugs/cases/mapped-page-leaves-lent-bytes-old`.
