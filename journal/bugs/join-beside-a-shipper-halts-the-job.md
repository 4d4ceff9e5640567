# `join-beside-a-shipper-halts-the-job`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A shipper is removing results that the job has long closed. A node joins. With no failure at all, the job blames the new node, and then halts with 'restoring outbox/83: No such file or directory'. drain does the same.

**Cause.** A change of nodes ran a whole restore, which failed if a file went between two of its steps.

**Fix.** As for [`join-brings-back-results-that-were-shipped`](join-brings-back-results-that-were-shipped.md).

**Test.** `tests/bugs/cases/join-beside-a-shipper-halts-the-job`.
