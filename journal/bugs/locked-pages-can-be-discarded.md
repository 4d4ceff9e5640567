# Locked pages can be discarded

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** `MADV_DONTNEED` succeeds on a page that `mlock` has locked, and zeroes it. Linux gives `EINVAL`, and keeps it.

**Cause.** Nothing remembers which pages are locked.

**Fix.** A lock is [a mark of the mapping](lock-on-future-mappings-copies-nothing.md), and the advice that Linux refuses for locked pages is refused.

**Cost.** `mlock` asks the mapping's authority once more.

**Test.** `tests/bugs/cases/locked-pages-can-be-discarded`.
