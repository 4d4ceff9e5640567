# `page-tables-take-a-node-past-its-limit`

**Found by** a review, and a run of 242 GB in which 77 GB were outside any budget.

**Showed.** A node with a limit of 600 MiB held a sparse heap of 280 MiB, within its budget. With page tables and records its worker had 629 MiB, while the other node was empty.

**Cause.** The budget was one figure for the whole epoch, and nothing compared the worker's own size with what that left.

**Fix.** Each node has a margin beside its budget: seven eighths of what the budget leaves of its machine, cgroup or grant, and at least 160 MiB. Once a second the worker measures its records and page tables, and what passes the margin
comes out of the budget. So it evicts, or the job halts for want of memory, where the kernel would have killed it. A quarter of the budget always stays.

**Cost.** None while they fit the margin. A program can outrun it, if it makes hundreds of MiB of page tables within a second on a full node.

**Test.** `tests/bugs/cases/page-tables-take-a-node-past-its-limit`.
