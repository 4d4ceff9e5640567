# A heap of over 97% of the cluster halted

**Showed.** 1,016 MiB halted with "out of memory" on four nodes of 256 MiB.

**Cause.** A node took another's pages only up to 31/32 of its budget.

**Fix.** Once a node's threads are stuck and a whole round has found no room, its offers are *desperate*, and others take them up to their last MiB.
A job that never came near halting behaves as before. The evictor's search for pages of zeroes, which copied a full node's whole memory in each round, now stops at a page's first bytes.

**Test.** `tests/bugs/cases/nearly-full-cluster-halts`. By hand, 32 threads with heaps of 508 and 520 MiB on 512 still halted.

**Cost.** Availability in another form: such a job crawls where it used to halt, since hardly any copies fit. With 32 threads that swap their slices, 470 MiB of 512 took 6 s
and 490 took 26 s, with or without the fix, and 500 and 505 had not ended in 100 s. Offers between workers have changed.
