# `private-mapping-of-a-changed-file-on-tmpfs-crawls`

**Found by** the model that mended [`private-view-of-a-memfd-crawls-for-good`](private-view-of-a-memfd-crawls-for-good.md). It was among the known issues, with no case.

**Showed.** The same, with a named file on tmpfs that the job has open for writing.

**Cause.** There a store through a mapping need not alter a time, and a lease cannot tell the job's own descriptor from another's. So the file counts as changed at every look.

**Fix.** The job halts after 10 s of that, and names the word for `TESSELLATE_IGNORE` with which the times are trusted: see [the rule](../linux/stores-that-alter-no-time.md). To trust them unasked would turn a slow job into a stale read.

**Test.** `tests/bugs/cases/private-mapping-of-a-changed-file-on-tmpfs-crawls`.
