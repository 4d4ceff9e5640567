# Loading a program, and the `mmap` family

## The problem

The kernel's loader and its `mmap` know nothing of other nodes, so we do their work. Where Linux's way would cost messages,
we need another that the guest cannot tell from it. These options were compared on paper, and the results checked by running
the same guests on Linux.

| Question | Rejected | Chosen |
|---|---|---|
| How the first stack grows | On a fault below it, which puts a special case in the fault path of every node | It is mapped whole, since untouched pages are free. `setrlimit` extends it. |
| Its guard | A `PROT_NONE` mapping, which gives the wrong `si_code` | A terabyte that nothing else is placed in |
| Addresses | Randomised | Fixed, so that a failure can be repeated |
| `mremap` that must move | Renaming pages, whose homes are a hash of their addresses | Grow in place if possible, else copy the pages that were touched |
| `membarrier` | Interrupting every core of every node | Report no commands; its users have a fallback |

## The one question that each call asks

`munmap`, `mprotect` and `madvise` look up the regions first. That is free on the node that made the mapping, and one more
round trip elsewhere. It cannot be skipped: they must fail on holes, and must save a shared file's pages. Keeping shared
files in an address range of their own would avoid the second reason, but `MAP_FIXED` can put one anywhere.

A shared file is made read-only *before* it is saved. The other order loses any store that another thread makes in between.

## What I missed

A private mapping of a file, made while a shared one held unsaved stores, showed the old bytes. I had thought only of `read`
and of two shared mappings. The guest `map_flags.c` found it by passing on Linux and failing here; now such an `mmap` saves
the shared pages first.
