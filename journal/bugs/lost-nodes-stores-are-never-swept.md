# A lost node's store was never swept

**Showed.** In the promise check (seed 582917, trial 14), a job's directory grew with each lost node, to 176 MB for 25.5 MB of memory. It shrank when a new launcher took over.

**Cause.** Only a store's own daemon deleted anything in it. A lost node's store in the job's directory has none until the next launcher starts one. That is so under Slurm too.

**Fix.** Once the members have two copies of everything, the launcher itself deletes the segments and dead drafts in those stores. It does so under the store's lock, unless that is taken, and only if no newer epoch has fenced the store.

**Test.** `tests/bugs/cases/lost-nodes-stores-are-never-swept`.
