# `own-memory-limit-is-not-enforced`

**Found by** a model that went through the suspicions that had no case.

**Showed.** The program limits its own memory, and gives up when it is refused more, as SAT solvers do. Here `setrlimit` only earns a warning, nothing is refused, and the program prints what it would have with no limit, with status 0.

**Cause.** crates/linux/src/process/resources.rs stores RLIMIT_AS and RLIMIT_DATA, and nothing counts against them.

**Fix.** A limit that the program has lowered is enforced: `crates/linux/src/memory/limits.rs`. Mappings are counted as Linux counts them, and one that would pass the limit gets `ENOMEM`. So a static program, or one under `--no-allocator`, gives up where it does natively.
Each of our allocator's heaps keeps a rough size in a page of its own, and tells the runtime when that grows. If only the heaps take the program past its limit, the job halts: they are not glibc's, so a refusal might be one that Linux would not give.
The origin keeps the headroom that the last count found, and all is counted again only when that has been spent.

| Option | Why not |
|---|---|
| Halt when the limit is lowered | It stops programs that set one only as a safeguard |
| Have `malloc` fail at the limit | Our heap can be larger than glibc's, so a job that fits natively would give up, with status 0 |
| One shared total in the allocator | Every heap's growth would move that page between nodes |

**Cost.** A new halt. Under such a limit, each `mmap` takes two round trips to the origin. A heap makes a call for each 64th by which it passes its peak, which then takes one too. A job that an earlier release began has no reports, and its heaps are not counted.

**Test.** `tests/bugs/cases/own-memory-limit-is-not-enforced`.
