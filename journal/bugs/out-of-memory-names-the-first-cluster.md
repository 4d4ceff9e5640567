# "Out of memory" gave the first cluster's size

**Showed.** After a resume on smaller nodes, the message named a size in which the heap would have fitted.

**Cause.** It used what the program is told of its machine, which never changes.

**Fix.** It adds up the budgets of the present nodes.

**Test.** `tests/bugs/cases/out-of-memory-names-the-first-cluster`.
