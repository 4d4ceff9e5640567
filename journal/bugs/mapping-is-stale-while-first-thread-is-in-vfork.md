# A mapping stayed stale while the first thread was in `vfork`

**Showed.** A thread that polled a mapping saw no change by another process for as long as the first thread waited for a child of `vfork`.

**Cause.** The periodic look always asked the first thread to drop the old pages.

**Fix.** It asks the first thread that does not owe that already.

**Test.** `tests/bugs/cases/mapping-is-stale-while-first-thread-is-in-vfork`.
