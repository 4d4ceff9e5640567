# `shmdt-unmaps-the-mapping-in-its-place`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A program maps a shared table over a removed segment, and calls `shmdt`. The table is unmapped, and the program reads 9 where it stored 8.

**Cause.** A segment of an old checkpoint has no mark, so any shared memory in a segment's place was taken for it, and marked.

**Fix.** Other shared memory has a mark of its own. To trust only the segment's mark would have halted old jobs at `shmat`.

**Test.** `tests/bugs/cases/shmdt-unmaps-the-mapping-in-its-place`.
