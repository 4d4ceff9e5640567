# `mapping-is-still-shared-just-after-exec`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** A forked worker calls `execve`. Its parent learns that from a pipe, and calls `mprotect` on their shared page. The job halts, since a child "shares" it.

**Cause.** The child's descriptors are closed at `execve`, but its layout stays in the table until its old memory has been freed.

**Open.** `reaped-child-still-shares-a-mapping` mends this once the child has been waited for. Nothing more has been built. The parent's call could wait for the old memory to go, but must do so before it takes its turn, which the child needs.

**Test.** `tests/bugs/cases/mapping-is-still-shared-just-after-exec`.
