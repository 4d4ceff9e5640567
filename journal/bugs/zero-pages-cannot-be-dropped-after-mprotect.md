# `zero-pages-cannot-be-dropped-after-mprotect`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** Threads read through a sparse table, of which 4 MiB are written. The program makes the table read-only, and then fills 180 MiB. That should fit three nodes of 128 MiB, and does without the mprotect. With it the job halts: "out of memory".

**Cause.** crates/paging/src/eviction/victims.rs:93 drops zeroes only where this node has cached rights to the mapping. mprotect takes those from every node, and only a thread's fault gets them back. So the nodes stay full of zeroes that count as data. Read, and confirmed by the control. The mend of unwritten-pages-fill-the-cluster left this.

**Fix.** When the evictor finds a page of zeroes to which it has no rights, it sends for them without waiting, and drops the page in a later round. Zeroes under `PROT_NONE` still stay, since no rights to such a region are cached.

**Test.** `tests/bugs/cases/zero-pages-cannot-be-dropped-after-mprotect`.
