# `own-memory-limit-is-not-enforced`

**Found by** a model that went through the suspicions that had no case.

**Showed.** The program limits its own memory, and gives up when it is refused more, as SAT solvers do. Here `setrlimit` only earns a warning, nothing is refused, and the program prints what it would have with no limit, with status 0.

**Cause.** crates/linux/src/process/resources.rs stores RLIMIT_AS and RLIMIT_DATA, and nothing counts against them.

**Open.** No fix has been built. To halt when the limit is lowered would stop programs that set one only as a safeguard, and that ran in 0.2.0.
The heaps are one mapping of 8 TiB, which the allocator fills with no call, so counting mappings would miss `malloc`. Resident memory counts each node's copy of a page.
What is left to try is a shared total in the allocator, added to the other mappings. It would need slack, since our heap may be 15% larger than the native one, and a job that fits its limit natively must not fail.

**Test.** `tests/bugs/cases/own-memory-limit-is-not-enforced`.
