# `childs-private-view-misses-its-own-shared-store`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program maps a file of 1 MiB privately, and forks. The child maps it shared, stores 1, and loads that byte through the private mapping. Natively it gets 1. Here it gets 0, with status 0 and no warning. This is what is left of `private-mapping-misses-unsaved-stores`.

**Cause.** A copy that a forked child shares was never made direct, since the child's stores cannot be stopped.

**Fix.** It is made direct if the copy has no pages yet. Otherwise the job halts, and says why.

**Test.** `tests/bugs/cases/childs-private-view-misses-its-own-shared-store`.

**Cost.** A program halts if it uses a private view of bytes that it has stored to through a large shared mapping, while a forked child has that too.
