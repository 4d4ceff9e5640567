# `overwritten-rdpid-is-not-noticed`

**Found by** the model that mended [`generated-rdpid-names-another-core`](generated-rdpid-names-another-core.md), as what that leaves.

**Showed.** The same, where the code is in memory that can be both written and run, and is overwritten before the program ends.
In such memory it is not looked for at all unless a thread is pinned, since [data would be taken for it](data-in-an-executable-heap-halts-the-end.md).
On a part of one machine, an unpinned thread also gets the real core from `rdtscp` in generated code, since [to trap that was too slow](clock-crawls-once-code-is-generated.md).

**Cause.** The instruction is written, run and erased with no call and no trap.

**Open.** The search that was built cannot see it. Outside a hypervisor, x86 has no way to make `rdpid` trap, and only the kernel can set what it reads.
To see such code, a page would have to lose the right to run at each store and be searched at the next fetch, and code that stores to its own page would have to be stepped. To halt every pinned program with such memory would stop every JVM that pins.

**Test.** `tests/bugs/cases/overwritten-rdpid-is-not-noticed`.
