# `reaped-child-still-shares-a-mapping`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a forked worker ends by `execve`, and its parent waits for it. The parent's `mprotect` of their shared page then halts the job, since a child "shares" it, though there is no child. A new `mmap` of a file that the worker had mapped fails with ENOMEM in the same way.

**Cause.** a separate child's layout stays in the table until `ProcessGone`, which comes after its memory is freed (linux/src/process/exit.rs `leave`). Nothing holds back the end of its command until then (origin/src/process/placeholder/mod.rs `watch`). Read, and it fits the control.

**Fix.** A command's end is told only once its old memory has gone. To have the parent's call wait instead could deadlock, since that may hold the turn which the child needs.

**Cost.** The end of a brief command may be heard later. The wait ends after 10 s, in case the child's threads have been stopped. A parent that changes the mapping while the command has only just begun [waits too](mapping-is-still-shared-just-after-exec.md).

**Test.** `tests/bugs/cases/reaped-child-still-shares-a-mapping`.
