# `passing-store-to-a-copied-mapping-goes-unseen`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A process maps the job's own file on tmpfs for a moment, stores to it, tells the job, and undoes the store. The job loads the old byte, and gives 0.

**Cause.** Calls compared the pages only if another user could write the file, or a lease showed a writer at that instant.

**Fix.** They compare unless there is proof that nobody has stored: see [the rule](../linux/stores-that-alter-no-time.md), which has the cost. Another machine's store falls under the same rule, and was not run.

**Test.** `tests/bugs/cases/passing-store-to-a-copied-mapping-goes-unseen`.
