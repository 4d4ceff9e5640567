# `forked-childs-munmap-frees-no-address`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** Just after a `fork`, the child unmaps a page. It cannot map another there, and `mincore`, `msync` and `mlock` still find it.

**Cause.** Until it is separated a child runs in its parent's memory, where to unmap is only to take all rights away.

**Fix.** A call that would find the gap has the child separated first. Its `/proc/self/maps`, and the `si_code` of a fault there, still show a page with no rights until then. To separate at every `munmap` would copy the whole heap for a `free` before `execve`.

**Cost.** Such a child gets its copy of the memory sooner.

**Test.** `tests/bugs/cases/forked-childs-munmap-frees-no-address`.
