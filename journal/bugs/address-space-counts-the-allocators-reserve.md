# `VmPeak` was 8 TiB

**Showed.** Shasta, which reads `VmPeak`, logged a peak of 8,192 GiB.

**Cause.** The sizes in `/proc/self/status`, `statm` and `stat` summed all mappings. Our allocator has one of 8 TiB, and an unlimited first stack is one of 64 GiB.

**Fix.** The heaps count for what they report, as under `RLIMIT_AS`, and the first stack for 8 MiB at most. A program with 302 MiB natively is told 317. See [what a program is told of its memory](../memory/footprint.md).

**Test.** `tests/bugs/cases/address-space-counts-the-allocators-reserve`.
