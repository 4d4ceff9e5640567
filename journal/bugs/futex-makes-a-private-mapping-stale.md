# `futex-makes-a-private-mapping-stale`

**Found by** a model that read the code for fetches that count as stores.

**Showed.** After a futex wait on a page of a private mapping, or a requeue from it, that page missed later writes to its file.

**Cause.** `Faults::own` pinned the page for writing, which ends its being clean.

**Fix.** A clean page is only adopted. A split on evidence, which counts as a store too, first reads the page to see that it has had one.

**Test.** `tests/bugs/cases/futex-makes-a-private-mapping-stale`.
