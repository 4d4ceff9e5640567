# `--from-copies` trusted a disk that was rolled back

**Showed.** With one node away, another back from a snapshot and the state directory lost, it went on from an older checkpoint than the last that was confirmed.

**Cause.** Nothing on the nodes could tell. But the working directory was still there.

**Fix.** Each later epoch of a job on the nodes' own disks is noted in an extended attribute of that directory, and nodes that have never heard of it are refused. With no witness at all, no fix is possible: `from-copies-trusts-a-disk-when-no-witness-is-left`.

**Test.** `tests/bugs/cases/from-copies-trusts-a-rolled-back-disk`.

**Cost.** The working directory gets an attribute `user.tessellate.N`, which goes when the job ends or is removed.
