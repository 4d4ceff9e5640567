# `joined-pages-leave-records-behind`

**Showed.** Pages are split and unmapped, at ever new addresses. The workers grow, outside their budgets.

**Cause.** At the end of its term a page was pinned to be joined, even if it had been unmapped, which left a record of its extent.

**Fix.** A node that has no rights to the page asks its authority, and skips the join only if nothing is mapped there. To skip it wherever there are no rights is not safe: the page may only have been protected. After some 1,300 splits, 950 entries were left. Now it is 50 to 200, of which up to 85 are there with no split. The rest are pages that were unmapped in the midst of a conversion.

The case used to measure the workers' memory, which buffers and tables raise by 20 MB in the first 40 s, with or without the bug. It now counts the directory's entries.

**Cost.** One round trip before such a join.

**Test.** `tests/bugs/cases/joined-pages-leave-records-behind`.
