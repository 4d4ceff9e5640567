# An allocator for a cluster

## The problem

Nodes share memory a page at a time, so what shares a page matters more than anything else that an allocator decides. Until now
the guest kept glibc's allocator, behind wrappers in assembly that padded some blocks ([keeping-blocks-apart.md](keeping-blocks-apart.md)).
Those had been fitted to the stand-in. A trace of racon on four nodes showed what they left. Of 112 s of waiting for pages, 46 s was for
one page of glibc's data, where the main arena's lock lies beside the thresholds that `malloc` and `memcpy` read. The hottest
pages of the heap held small blocks that the main thread had made and the workers used.

The wrappers were also unsafe. They were reached by editing glibc's table of symbols, so a program that dropped that page with
`MADV_DONTNEED` got the real `free` back, and it aborted on a padded block. They also counted in bytes of the thread's control block
that a later glibc might use. Both are gone, with their cause.

## Ours, or somebody else's

I did not try to adapt an existing allocator, so this is reasoning. Stock mimalloc had already been tried and was no better, since it packs
a parent's records. snmalloc has the right idea for remote frees, which is to batch them and send them as messages, and I took that. But
both keep their lists of free blocks inside the blocks. On one machine that costs a cache line. Here it makes every `free` fetch the block's
page and take it away from whoever uses its neighbours. Changing that means changing nearly everything, and both would also have
added a C or C++ build for the guest. Ours is 2,200 lines of Rust with no dependencies.

## How it gets into the program

| Option | Verdict |
|---|---|
| `LD_PRELOAD` | Reasoned only. Children inherit it, and it comes before a jemalloc that the program is linked with |
| A made-up `/etc/ld.so.preload` | Reasoned only. It hides from children, but has the same wrong order, so every function would have to find and forward to the next |
| One more `DT_NEEDED` in the program | Reasoned only. A library opened with `RTLD_DEEPBIND` would still find glibc's `free`, and pass it our blocks |
| **`DT_AUXILIARY` in glibc** | Chosen |

That tag is ELF's way for a library to say "search this other one just before me". It goes in a spare entry of glibc's dynamic section, in a page
that the dynamic linker writes anyway. So we are exactly where glibc was, in every scope, and there is no forwarding code at all. The library
is compiled by the crate's build script, carried in the binary, and served as a made-up file whose content checkpoints hold.

Three things went wrong.

- **glibc 2.31 fails an assertion** if a program calls `dlopen("libc.so.6")` while the tag is there, as Python's `ctypes` does. So before 2.34 the
  tag is withdrawn once it has been read. Those versions still have `__malloc_hook` and its relatives, which lead any other scope to us.
  My first version also never found glibc 2.31 at all, because its data is at a different offset in memory than in the file. The guests
  passed all the same, with glibc's allocator. Only the one that looks at addresses noticed.
- **A second copy, in a namespace made by `dlmopen`, crashed**, most likely because there is no room for a second mapping of 8 TiB. It would also have taken a key of thread-specific data that
  the program's own glibc gives out again, so only the first glibc gets the allocator.
- **The heaps' mapping began where the first stack ends**, and `/proc/self/maps` showed the two as one stack of 8 TiB. A gap is left now.

The allocator's guests pass with glibc 2.31, 2.36 and 2.43. Only 2.36 is tested on every change.

## The design

Each rule of the design removes one kind of miss.

- **A thread's heap is a range of addresses of its own**, in one mapping made at the start. Growing needs no call, and a block's owner follows from its address.
- **Records are out of line.** A slab has a bitmap, so `malloc` and `free` never touch a block.
- **A remote free is a note in the freer's own pages.** Up to 32,768 are sorted and copied to their owners' inboxes, at one miss for each owner. The freer must know
  how much memory it is holding up without reading the owner's tables, so blocks of four ranges of size are at four ranges of address. Blocks over 1 MiB
  are the exception, and go back at once. If an inbox is full, its owner is asleep or gone, and the freer does its work.
- **A thread that exits leaves its heap to the next thread on the same node**, whose pages are then already there. If it has moved, its free pages are discarded.
  The next thread leaves alone the slabs that hold live blocks, until the room in them is 2 MiB and an eighth of the heap.
- **A forked child abandons its parent's heaps.** So a fork takes no locks, where glibc takes one in every arena.
- **Every block is at least as large as glibc's.** A program that writes one byte past `malloc(32)` works with glibc, by luck, and must not give a wrong
  answer with us. That would cost an eighth for every power of two, so there is a class just above each.

In traces of seven real programs spread on four nodes, the allocator's own records took from 0.2% of the misses (racon, bowtie2) to 2.3% (SKESA), and in the stand-in 3.4%.

## Which blocks to set apart

A parent makes a record for each worker, and those must not share a page. Nothing says which blocks they are.

The first version (`32d3451`) gave a page each to the first thread's first 1,024 blocks of each size, and gave any other thread a few more
for each thread that it made. That had worked in a model of racon. In minimap2 it failed twice over. The records are made by a stage of a pipeline,
before it has made any thread. And that stage first reads thousands of names, of the same size as a record. Two pages of records took
60,700 of 106,800 misses.

So credit now goes by **call site**: the return address, the depth of the stack and the size. The depth tells apart the callers of `new`. A site
may set apart four blocks for each CPU. Its credit is restored whenever the thread makes a thread, *unless it has run out*: a site that
is reached that often is making data, and is packed from then on. A thread has credit if it is the first, if it has made a thread, or if it was made while
the process had at most four. Workers have none, since their results are best read in bulk. The runtime tells the allocator these
things, and its node, through one private option of `prctl`. After this neither of minimap2's two pages is among the hottest.

It is not yet worth time that I could measure. minimap2's next hottest page is one array of counters, and racon on four nodes of 4 cores, on half of a
shared host, took 13.1, 14.7 and 8.2 s with the first rule and 12.5, 19.9 and 8.4 s with this one. I kept it because it removes misses that would otherwise have to be split.

What still bounces in those seven programs is almost all inside one block, such as an array with a counter for each thread, or on a stack. No
allocator can help with that. The exception is racon, whose main thread makes several small records for each of thousands of tasks.
Each is used once by one worker, so a page each would only turn a shared miss into a first one.

## Memory

Peak resident memory in MiB, natively, with the library preloaded. The patterns are in `crates/allocator/tests/patterns.c`.

| | glibc | Ours |
|---|--:|--:|
| Four threads replace blocks of mixed sizes at random | 1,598 | 1,729 |
| Workers free the blocks of a sleeping thread, and make their own | 497 | 525 |
| Three vectors grow by `realloc` | 602 | 661 |
| The stand-in, `lean` | 2,881 | 2,899 |
| wtpoa-cns | 517 | 545 |
| minimap2 | 409 | 435 |
| hifiasm | 307 | 267 |
| SKESA | 673 | 689 |
| bwa | 138 | 169 |
| racon | 110 | 138 |
| 4,096 threads with 256 small blocks each | 131 | 649 |

These are single runs, with eight threads for the real programs. Small heaps miss the 15%, since each thread has a few MiB of slabs and free pages.

Two guesses were wrong. Discarding free pages costs round trips, so a heap keeps more of them each time that it needs again what it gave back. I let that
grow to 64 MiB, as glibc does, and SKESA took 827 MiB. Keeping only 1 MiB gave 609 MiB, but two and a half times the page faults. Now a heap never keeps more than would take it
past its own peak, which gave 689 MiB with no more faults. The limit also shrinks with the cluster's memory, which a guest with 4 MiB a node showed to be necessary.

And the runtime took the heaps' mapping for a large table, and gave a huge frame to each first touch, of the records too. racon took 262 MiB on one node, against 124 with glibc. In so large
a mapping a huge frame now goes only to a block that follows a touched one. That gave 181 MiB, so some is still lost there.

## One node uses it too

Seconds, with 8 threads on 8 cores of a quiet host, in three runs. The four columns ran at the same time, and took turns on the cores. Every answer was the same.

| | Native | Native, ours preloaded | One node, glibc's | One node, ours |
|---|--:|--:|--:|--:|
| racon | 10.9, 10.5, 10.3 | 10.2, 9.8, 9.4 | 11.4, 10.9, 11.0 | 10.7, 10.2, 10.2 |
| minimap2 -c | 11.1, 10.7, 11.0 | 11.7, 11.6, 11.1 | 12.1, 12.0, 11.9 | 10.7, 11.7, 12.0 |
| bwa | 6.0, 6.2, 6.9 | 6.0, 6.5, 6.6 | 7.1, 7.2, 7.8 | 6.2, 6.1, 6.4 |
| SKESA | 12.4, 12.7, 13.2 | 11.4, 12.0, 12.7 | 13.0, 12.8, 13.9 | 12.2, 13.0, 12.6 |

glibc grows a thread's arena with `mprotect`, which is dearer under the runtime, and ours makes no such call. Using it everywhere also means that
a job which starts on one node can be given more. These figures are from before the two changes to memory above.

On four nodes of 8 cores of the same host, with default options, racon (3 Mb, 32 threads) took 18.7, 17.6 and 17.2 s with the wrappers, and 12.0, 10.8 and 11.0 s with the allocator.
The stand-in (60 kb, 256 threads) took 16.9, 16.2 and 16.4 s, and then 10.6, 10.1 and 12.0 s. Some other changes landed between those two builds, though not the new pager.

## The moved table of library calls stays

The loader also moves `.got.plt` away from the program's globals, and that changes the stubs in its code, which a checksum can see. I looked for a way to do without.
A stub holds the distance to its slot, so the slot cannot move unless the stub changes. Loading the whole program at an offset that puts a page boundary just after the table would
change no byte, but it breaks page-aligned variables and every protection, and cannot be done to a program that is not position-independent.

Nor can the move simply go. On the quiet host the stand-in took 27.3, 25.6 and 28.7 s without it, against the 10.6, 10.1 and 12.0 s above. racon showed no
clear difference. It can go once a page that is falsely shared can be split at little cost, which should be measured then. [It has since gone](../one-node/code-as-linked.md).
