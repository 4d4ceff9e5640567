# `adopt-cuts-a-copy-within-a-file-short`

**Found by** a model that fixed the bugs of processes.

**Showed.** A `copy_file_range` within one file returned a short count after an adoption.

**Cause.** A second call for the rest would also copy what the first had added, so none was made.

**Fix.** `adopt` copies the rest itself. Linux refuses ranges that overlap, so the source ended no later than where the target began. If the byte before that is not zero, the file was at least that long.

**Cost.** If that byte is zero, and the copy has made the file longer, it may be a gap after the old end. Linux keeps no record of the old length. The adoption is then refused, and says that the count is short.

**Test.** `tests/bugs/cases/adopt-cuts-a-copy-within-a-file-short`.
