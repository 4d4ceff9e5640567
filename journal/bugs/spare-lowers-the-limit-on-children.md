# `spare-lowers-the-limit-on-children`

**Found by** a review of the limits that an epoch takes afresh.

**Showed.** The first node was lost, and the next had `ulimit -n 128`. `fork` then failed with `EAGAIN` far below the job's former limit, and the program ended with status 0 and a smaller sum.

**Cause.** Each epoch took the limit on children afresh from its first node.

**Fix.** The job keeps its [allowance](lost-node-halves-the-limit-on-threads.md). A node that cannot start the child halts the job, and so does a launcher that cannot because its `ulimit -u` or `ulimit -Hn` is lower than the job's.

**Test.** `tests/bugs/cases/spare-lowers-the-limit-on-children`.
