# A job started with no place for a second copy

**Showed.** On nodes with no disk, a job ran and called its checkpoints committed.

**Cause and fix.** Those of [both copies in one directory](both-copies-in-one-directory.md). It is refused at the start, with both remedies.

**Test.** `tests/bugs/cases/no-disk-for-the-second-copy`.
