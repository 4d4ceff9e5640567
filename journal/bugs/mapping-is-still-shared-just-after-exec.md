# `mapping-is-still-shared-just-after-exec`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** A forked worker calls `execve`. Its parent learns that from a pipe, and calls `mprotect` on their shared page. The job halts, since a child "shares" it.

**Cause.** The child's descriptors are closed at `execve`, but its layout stays in the table until its old memory has been freed.

**Fix.** Before a call changes a shared mapping, or shares a file, it waits until no child that has begun a program still has its old memory. It does so before it takes its turn, which the child needs.
To close the child's descriptors later would not do, since the new program can tell the parent too.

**Cost.** A round trip for each such call. The wait ends after 10 s, in case the child's threads have been stopped.

**Test.** `tests/bugs/cases/mapping-is-still-shared-just-after-exec`.
