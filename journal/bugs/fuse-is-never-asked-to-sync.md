# `fuse-is-never-asked-to-sync`

**Found by** a model that checked what the code assumes of other software.

**Showed.** A checkpoint and status 0 came while a FUSE server had been asked to sync none of a child's files, nor those of a job without checkpoints.

**Cause.** Linux does not pass `syncfs` on to FUSE servers.

**Fix.** Each name and its directory are synced. If a child could not be followed, the job halts. See [outside assumptions](../reviews/outside-assumptions.md).

**Test.** `tests/bugs/cases/fuse-is-never-asked-to-sync`.
