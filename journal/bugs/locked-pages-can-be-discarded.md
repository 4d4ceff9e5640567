# Locked pages can be discarded

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** `MADV_DONTNEED` succeeds on a page that `mlock` has locked, and zeroes it. Linux gives `EINVAL`, and keeps it.

**Cause.** Nothing remembers which pages are locked.

**Open.** No fix has been tried. It needs a flag in each mapping, and so in checkpoints.

**Test.** `tests/bugs/cases/locked-pages-can-be-discarded`.
