# `delegated-close-hides-a-failed-write`

**Found by** a model that checked what the code assumes of other software.

**Showed.** The program closed a file whose writes then failed, on a mock of NFS with a write delegation. The status was 0.

**Cause.** We relied on `close` to report, and on the inode to remember until our own sync.

**Fix.** Before a written description goes, its writes are awaited, and a failure halts the job. See [outside assumptions](../reviews/outside-assumptions.md).

**Test.** `tests/bugs/cases/delegated-close-hides-a-failed-write`.
