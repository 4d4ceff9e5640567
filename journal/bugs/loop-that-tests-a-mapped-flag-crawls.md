# A loop that tested a mapped flag crawled

**Showed.** A loop that tested one flag in a small mapped file would have taken an hour, where 13fc655 took a second.

**Cause.** Repeated loads of one word kept the mapping direct for ever, since a copy would not have shown another process's store.

**Fix.** Copies are now [watched](copied-mapping-misses-other-processes-stores.md), and the job halts if another process changes a page that it holds. So such loads count towards the
review, at a 32nd. A mapping still stays direct while a child runs, which may be told at any moment to read what has been stored: a hot loop there is slow, but
right.

**Test.** `tests/bugs/cases/loop-that-tests-a-mapped-flag-crawls`.
