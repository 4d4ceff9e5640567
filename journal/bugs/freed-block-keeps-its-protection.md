# `freed-block-keeps-its-protection`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** A program makes an aligned block of a few MiB read-only with mprotect, and later frees it as it is. With glibc that block is a mapping of its own, so free unmaps it, and the program ends with 0. Here the allocator gives the same pages out again, still read-only, and the program dies of SIGSEGV. A guard page in a stack from malloc would do the same.

**Cause.** crates/allocator/src/blocks.rs:62 makes every block below 32 MiB a run of the heap, where glibc maps one from 128 KiB. A freed run is reused or discarded (crates/allocator/src/runs.rs:164), and its protection is never restored. crates/linux/src/memory/protect.rs:13 does not look whether the span is in the heaps. Confirmed: a block of 40 MB is right.

**Fix.** As for [freed-block-keeps-its-mapped-file](freed-block-keeps-its-mapped-file.md): a run whose mapping the program has changed is mapped afresh when it is freed.

**Test.** `tests/bugs/cases/freed-block-keeps-its-protection`.
