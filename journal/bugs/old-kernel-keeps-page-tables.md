# `old-kernel-keeps-page-tables`

**Showed.** a program maps a page at a random hint, uses it and unmaps it. Before Linux 6.14 the worker keeps a page table each time. A newer kernel is made to act like an old one: it frees a table only if one call drops all that the table covers.

**Cause.** there only `munmap` and `mmap` free a table, and the window is one mapping that must stay registered with userfaultfd. Not tried, with no such kernel to test it on: map the block anew, then register it and advise it again. A fault in between, or a failure that leaves a hole in the window, would read zeroes, which is worse than the leak.

**Seen.** every time. Control: `unmapped-addresses-leak`.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/old-kernel-keeps-page-tables`.
