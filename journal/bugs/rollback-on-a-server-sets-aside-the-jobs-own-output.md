# `rollback-on-a-server-sets-aside-the-jobs-own-output`

**Found by** the model that measured [what a rollback on a server costs](../failures/files-on-servers.md). No release had it.

**Showed.** Each recovery kept a copy of all that the job had written since its checkpoint, though nobody else used its files.

**Cause.** Nothing on a server proved that an end was the job's.

**Fix.** [The sum of what the job has added](../failures/sums-of-ends.md) does. A file that gets a new inode still keeps its old one.

**Test.** `tests/bugs/cases/rollback-on-a-server-sets-aside-the-jobs-own-output`.
