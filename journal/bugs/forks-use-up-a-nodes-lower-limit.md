# forks-use-up-a-nodes-lower-limit

**Showed.** Node 0 had a far lower limit on descriptors than the launcher, and 150 forked children halted the job.

**Cause.** Their number was held only to the launcher's limit, but each takes a descriptor of node 0's.

**Fix.** Each node reports how many it has room for, and `fork` fails with `EAGAIN` at node 0's number. Children are started there one at a time, since each start takes several.
Lines to the launcher take at most an eighth of the limit.

**Test.** `tests/bugs/cases/forks-use-up-a-nodes-lower-limit`.
