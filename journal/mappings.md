# Who knows about mappings

## The problem

minimap2 calls `mprotect` 110,000 times as its heaps grow, and every thread's stack is an `mmap` with a guard page.
At 1 ms a round trip, asking anybody about each of those costs minutes. Yet a guard page must fault on every node, and
`munmap` must not return while any node can still reach the old pages. The options were compared on paper.

| Design | `mmap`, growing `mprotect` | Shrinking rights | Trouble |
|---|---|---|---|
| Protection as part of each page's directory entry | tells every home in the range | the same | A large `mmap` reaches all nodes, and untouched memory costs directory entries |
| One authority, cached by the nodes | 1 round trip | reaches nodes that cached it | One node serves every `malloc` arena |
| **An authority for each zone, cached by the nodes** | no message | the same | A span that crosses zones is changed zone by zone |

## What makes it work

- Each node maps new memory in its own zones, so a thread is its own arena's authority until it migrates.
- Only rights are cached, never refusals. So granting more tells nobody.
- The host's own protections are the cache: the window starts as `PROT_NONE`. Execute permission and guard pages then
  need no code of their own. Enforcing protection through userfaultfd instead would save the host's mappings, but it
  cannot hide a page while keeping its content, and cannot forbid execution.
- The authority remembers which addresses anyone ever had rights to. glibc makes an arena by mapping 128 MiB and
  unmapping the ends; those were never accessible, so no home hears of it.
