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

## Threads that are far from their authority

Threads are made while a job is gathered, so their arenas and stacks have node 0 as their authority wherever they go on
to run. Each step of a heap's growth then took three round trips: to list the regions, to protect them, and to learn the
rights. Each `munmap` of a stack took about four, and a thread that joins a thousand others makes them one by one.

| Option for growth | Verdict |
|---|---|
| Open up more than was asked | Reasoned only. Guard pages would stop faulting |
| Send the `mprotect` and do not wait | Reasoned only. Another node could be refused rights that the program has already been given |
| Move whole zones | Reasoned only. One zone holds the arenas of threads on all nodes, and a moving authority breaks the order of rights and revocations |
| Ask for the rights along with the change | Kept. It saves one trip of the three |
| **Sublet the unopened rest of the reservation** | Kept. Nobody has rights there, so handing it over revokes nothing, and to the authority it is only a change that has not finished |

For `munmap`, revocation must stay in the call, or a thread elsewhere could go on using the pages. But after that nobody can
reach them, and the authority already keeps the addresses from reuse until it hears `Finish`. So a sweeper thread does the
discards, many at a time.

With `--placement spread --link-delay 1ms`, on a heavily shared host; three runs each, in turn:

| Seconds | `--no-pipelined-mappings` | Rights with the change, and the sweeper | And subletting |
|---|--:|--:|--:|
| A distant thread opens and writes 16 KiB, 1,000 times (4 nodes) | 3.52 to 3.77 | 2.46 to 2.67 | 0.12 to 0.14 |
| Joining 512 threads that have ended (8 nodes) | 2.73 to 2.89 | 1.30 to 1.67 | |

What is left of a join is fetching the thread's descriptor and revoking its node's rights. Subletting costs one more round
trip when another node first touches the newly opened part. `madvise` on the older part of a distant heap still asks its
authority once. The simulator covers subletting, and forbids any access from the moment that `munmap` may return; it does not
model a checkpoint that begins during a sweep.
