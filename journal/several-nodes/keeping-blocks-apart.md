# Keeping a table's pages to itself

The wrappers described here have since been replaced by [an allocator of our own](allocator.md).

## The problem

In the main job every thread reads every page of the graph about once a millisecond. So any store to one of those pages
stops all 1,024 threads, for the 10 to 25 ms that 32 busy machines take to fetch it again. The program never stores to the
graph. Two other parties did, and a trace of every trap on one node showed which.

All figures are single runs on 32 machines of 8 cores, 1 ms apart.

## 1. The allocator

Padding the end of a block ([hot-pages.md](hot-pages.md)) left its first page shared with its header, and often with
its arena's. Both are written whenever a neighbour is allocated or freed.

| Option | Verdict |
|---|---|
| Call `memalign` instead | Reasoned only. Before glibc 2.38 a freed aligned block is too small for the next request of its size, so heaps can grow without bound; and `calloc` would have to touch every page |
| Preload an allocator that keeps its records elsewhere | Reasoned only. It would override the program's own allocator, needs a file that outlives a resume, and would make our timings those of another allocator |
| Add an import to the program | Reasoned only. Three of its tables would have to be copied, and it still misses `new`, `-fno-plt` and every library |
| **A page on each side, by wrapping glibc's own symbols** | Kept |

The wrapper returns an address one page into a larger block, with a tag in the word before it, where `free` would otherwise
find a size. Changing glibc's table of symbols, rather than the program's stubs, removed code: there is no longer any guess
about whose `malloc` a program will get, since another allocator simply wins the look-up.

## 2. Our own read-ahead

The graph still bounced: one node took 4,000 faults in it over 25 s of steady work, in runs of three or four pages. A
thread that filled its scratch block was guessing past the end of it, and taking the next block from every reader.

| Option | Faults in the graph, on one node, once it is copied |
|---|--:|
| Holders refuse pages that they have lately missed (as before) | 160 to 670 a second |
| The home shuts a writer's guess out of pages that readers have asked for (`a68d218`) | about 180 a second |
| The same, once tables were copied by whole extents | 50 to 1,000 a second |
| **The writer looks for the next block's tag in its own copies** | None among the four commonest traps of any second |

I expected the home to be the right place, since only it hears from all readers. But its marks went stale when memory was
reused, a prefetch's first page cannot be refused, and a better copying policy left it almost no marks at all. The tag is
exact, and needs no state and no message. It costs a scan of at most the pages that were about to be invalidated.

Nothing marks a block's end, so a store's guess no longer takes shared copies *below* it at all. I did not measure what that
costs programs that write at random over a table which others have read. A program with another allocator has no tags, and
gets only that half. `--no-spare-tables` turns it off.

## 3. Too few arenas, and a table too small to pad

On 8 machines the same job kept the cores under half busy, though on 16 and 32 it was fine. For a long time we blamed the 16 threads
for each core. A trace showed 178,000 traps on one node in a minute, all at the 8 KiB table of the graph's shards. glibc makes at most eight
arenas for each CPU: 2,048 on 32 machines, but 512 on 8. So workers shared the main thread's arena, and wrote its records beside that table.

Now the wrapper of `pthread_create` raises the limit to 4,096. A thread's first 32 blocks of a page or more are padded too, which costs
it 256 KiB at most. That second change is only reasoned: it guards the same kind of table when the limit cannot be raised (before glibc 2.34),
or when the main thread writes its neighbour. I made both at once.
