# Without seccomp, the vsyscall page gives the node's core

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** On nodes that allow no seccomp filter, a pinned thread that asks through the vsyscall page is told a core of the node's.

**Cause.** The kernel answers those calls, and [only a filter can trap them](vsyscall-gives-the-nodes-core.md).

**Open.** No fix has been tried. To refuse such nodes would stop every job there. Left to try: refuse only programs whose code names that page.

**Test.** `tests/bugs/cases/vsyscall-without-seccomp-gives-the-nodes-core`.
