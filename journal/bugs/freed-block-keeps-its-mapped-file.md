# `freed-block-keeps-its-mapped-file`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** A program takes an aligned block of 8 MiB, maps its output file over it with MAP_FIXED, fills it, calls msync and frees the block. With glibc that block is a mapping of its own, so free unmaps the file. Here the file stays mapped, and the allocator gives the pages out again. The next calloc returns the file's bytes and not zeroes. Stores to that block overwrite the synced output. The status is 0, and there is no warning.

**Cause.** crates/linux/src/memory/heaps.rs:9 lets a program map over a block that it has been given. Nothing notes that. crates/allocator/src/blocks.rs:62 makes every block below 32 MiB a run of the heap, where glibc maps one from 128 KiB. crates/allocator/src/runs.rs:164 only discards a freed run, and then takes it for zeroes. Confirmed: a block of 40 MB is right.

**Fix.** Before `mmap`, `munmap`, `mremap` or `mprotect` changes any page of a run that is in use, the runtime sets a flag in the run's descriptor (crates/linux/src/memory/heaps.rs). `Runs::give_back`, through which every freed page passes, maps such a run afresh. If that fails, the run is never given out again.

**Cost.** `mprotect` and `mremap` in the heaps now read their segment's descriptors. A job that an earlier release began keeps that release's allocator, which ignores the flag.

**Test.** `tests/bugs/cases/freed-block-keeps-its-mapped-file`.
