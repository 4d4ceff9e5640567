# `outsider-at-random`

**Found by** a model that fixed these rollbacks.

**Showed.** The job and another process append to, edit, replace, rename and delete three files at random, and take turns at a total under a lock, between checkpoints and faults. A rollback lost a line of the other's, or set it aside unnamed, or undid its change of a mode, or a halt changed a file, or the total was wrong. SEEDS='1 2' picks other runs.

**Cause.** See journal/failures/files-beside-others.md.

**Fix.** It is a random check of the rules in [that page](../failures/files-beside-others.md). Seed 138 lost another's turn whose file the job had replaced in its own next one. That now halts the job too.

**Test.** `tests/bugs/cases/outsider-at-random`.
