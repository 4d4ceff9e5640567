# `private-mapping-misses-unsaved-stores`

**Showed.** such a page does not show a store to a large shared mapping of the file until that is saved, as by `msync`. And a page that a forked child has stored to, in its own copy, stops following the file in its parent. The status is 0.

**Cause.** a store to a shared mapping that is a copy is seen by nobody, so the two mappings would have to share their pages. And a child that runs in its parent's place stores to the parent's page, which is put back but is no longer clean (worker/src/faults/undo.rs).

**Tried.** direct stores and saves now reach private mappings. To keep files of any size direct was written and run. It mends only the first half ('no'), and to fill a file of 4 MiB then took 20 s for 0.2 s, so it was given up. Not tried: to refuse the second mapping, which would stop programs that write a file through one and only then read it through the other, and to make a page clean again after a forked child's store.

**Fix.** A file is direct, whatever its size, while some of its bytes are mapped both privately and shared for writing. The undo log notes that a page was clean, and discards it in place of putting it back.

**Test.** `tests/bugs/cases/private-mapping-misses-unsaved-stores`.

**Cost.** Each access to such a shared mapping takes 20 µs or a round trip, [while the private one is in use](private-view-makes-a-large-mapping-crawl.md).
