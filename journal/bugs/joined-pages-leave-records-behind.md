# `joined-pages-leave-records-behind`

**Showed.** pages are split, joined and unmapped, at ever new addresses. The workers grow, outside their budgets.

**Cause.** at the end of its term a page is pinned to be joined, even if it has been unmapped, which leaves a record of its extent: 30 a second here.

**Tried.** the parts and the policy's records, which were nearly all of it, are now given back (journal/bugs/parts-of-whole-pages-keep-their-records.md). This case is too short to show that, since buffers and tables grow by 20 MB in the first 40 s. To skip the join where the node has no rights is not safe: the page may only have been protected, and would stay split without counting against the limit of split pages.

**Seen.** every time.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/joined-pages-leave-records-behind`.
