# `populated-private-mapping-is-no-copy`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** A program maps a file privately and writable with MAP_POPULATE, which on Linux copies every page. So do MAP_LOCKED, mlock, mlockall and MADV_POPULATE_WRITE. It then rewrites the file from that copy. Here the pages still follow the file, so half of its data is destroyed, with status 0.

**Cause.** crates/linux/src/memory/map.rs `make` ignores both flags, and advice.rs has MADV_POPULATE_WRITE among the HINTS and does nothing for mlock. Read, and the control agrees.

**Fix.** Those calls make a store that changes nothing to each page of such a mapping (`linux/src/memory/populate.rs`). The two advices also fail where an access would. [A lock is still not remembered](lock-on-future-mappings-copies-nothing.md).

**Cost.** As on Linux, such a mapping takes its whole size in memory. One thread copies it, a checkpoint waits for that, and then includes it.

**Test.** `tests/bugs/cases/populated-private-mapping-is-no-copy`.
