# A private mapping kept pages that were cut off its file

**Showed.** After `ftruncate`, pages that had been stored to stayed, where Linux takes them away. Pages that `mremap` had moved stopped following the file.

**Cause.** Only clean pages were ever dropped, and a move copied those too.

**Fix.** All pages beyond the end of the file are dropped after a change, and clean pages are dropped before a move. `FALLOC_FL_COLLAPSE_RANGE` still leaves
stored pages that ext4 would drop.

**Test.** `tests/bugs/cases/private-mapping-keeps-truncated-pages`.
