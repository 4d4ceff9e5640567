# `head` failed a job whose output fitted into its pipe

**Showed.** `tessellate run -- prog | head -1` now and then gave 141, where natively it is always 0.

**Cause.** Output was released 4 KiB at a time, so the reader could leave in between, and undelivered output now counts.

**Fix.** An empty pipe gets as much as it holds in one write.

**Test.** `tests/bugs/cases/head-fails-output-that-fits-its-pipe`.

**Cost.** If the launcher dies in such a write, the range in doubt is larger.
