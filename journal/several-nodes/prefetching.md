# One prefetcher, and running ahead of a miss

## The problem

There were ten ways to guess what a thread would need next, each fitted to one trace and each with thresholds of its own
([reading-ahead](reading-ahead.md), [programs-that-gain](programs-that-gain.md)). None of them knew whether its guesses were used, or
whether the link had room for them. So two had to be switched off by hand for [the 240 GB run](../scale/capacity.md).

And none of them helped a thread that takes its misses one after another at addresses with no pattern. A model of racon, minimap2 and
wtpoa-cns said that the thread which hands out their tasks would be such a thread, and would be their limit.

## What was built

Guesses now come from two places, and one rule decides which are acted on.

- **A fault is widened**: to ownership if a store will follow, to the pages after it, or to its whole extent.
- **An interpreter runs ahead** of the thread while it waits (`crates/runahead`). It changes nothing. Values from absent pages are
  unknown, and it reports each absent page that it reaches at a known address.
- **The rule.** A guess is acted on if that instruction's guesses of that kind save a miss often enough. On an idle link that means a
  quarter of the time for a copy, and half for ownership, since a wrong guess then costs another node a miss. The bar rises with the number of
  pages on their way to the node, to four fifths at 512. At 2,048, or when memory is full, only streams go on, with an eighth of their usual window.

### Knowing whether a guess was used

| Option | Verdict |
|---|---|
| Read the page tables' accessed bits | Reasoned only. It needs privileges that we do not have |
| Leave a prefetched page unmapped until it is touched | Reasoned only. Every page would cost a trap, and the protocol another state |
| **Do not fetch it, and see whether the miss comes** | Kept. Untrusted guesses are all tested in this way, for nothing. At most one trusted guess in 32 is held back |

That test was not enough. In racon, pages that went round all the nodes were missed sooner or later whatever was guessed, so every guess about
them was trusted: one instruction asked for 24,701 pages in 1,817 misses on 64 pages. So the misses that come *although* a page was fetched
are counted too, and taken off.

A test counts as failed until its miss comes. At first one run opened hundreds of tests at once, and so ended its own trust: a loop over 3,000
pointers took 433 misses. With one test for each instruction between two faults, it took 78.

A whole extent cannot be tested in good time, because a page of a large table may not be wanted for many seconds. The evidence there is still that
an instruction comes back to scattered pages of extents. But threads that each read their own slice of an array do that too, and that is where the 240 GB run
wasted its bytes. So an instruction that is known to stream gets an extent only when eight of its pages have been read, and only while the link has room.

### Getting far enough ahead

The earlier page rejected an interpreter on paper, because the stand-in's next miss is ten thousand instructions away, behind branches on missing data.
That was right for a plain interpreter. It works because it leaves any loop that has stopped finding misses. It makes unknown whatever a turn of
the loop changes, works out from the counter how far each stride will go, reports exactly those pages, and turns the loop's test the other way.

| What went wrong | Remedy |
|---|---|
| Branches on unknown values were tried both ways in turn. In the stand-in that led into the code that grows a hash table: with 64 threads, 1,188 runs fetched 57 pages | They go their usual way as long as a known counter governs the loop. With 16 threads, 4,634 runs then fetched 143,744 pages |
| It did not run while threads were waiting for cores. With 1,024 threads that is always, and the stand-in took over 467,000 misses against the old code's 118,000 | It runs, but has to be useful more often and gives up sooner |
| It ran again at each wait for a page that was on its way already, found nothing new, and was given up as useless | It does not run there |
| A run counted as one success, whether it saved one miss or a hundred. Three misses in four were then not run ahead of | Each miss that it saves counts |
| What one slice had found counted as a reason to stay in the next, so a fetch took 850 instructions | A loop begins anew when the one round it turns: about 340 |
| It took 56 ns an instruction, through the decoder's own accessors | Operands are decoded once: 24 ns. The two were timed under different loads |

It does not fetch a page that nodes are queueing for, it stops at once when such a page arrives, and it never passes a system call, which may wait for long.

## Measured

**Except where it says otherwise, these are from half of a shared host, with a load average of 20 to 50.** Counts can be trusted, and times only roughly.
Old and new took turns, every answer was right, and threads were spread. The slow link is 1 ms and 200 MB/s.

One thread on the slow link (`workloads/paths/misses.c`), three runs each:

| Pattern | Microseconds each: old | New | Misses: old | New | Pages moved: old | New |
|---|---|---|--:|--:|--:|--:|
| 3,000 pointers | 31, 31, 35 | 41, 36, 34 | 1,649 | 111 | 3,280 | 3,278 |
| 3,000 slices of 3 pages | 72, 74, 77 | 78, 76, 76 | 1,796 | 175 | 11,433 | 8,933 |
| A table of 30,000 pages, keys known | 58, 59, 63 | **27, 28, 27** | 711 | 273 | 30,329 | 30,329 |
| The same, each key from the last load | 57, 59, 60 | 58, 60, 57 | 646 | 646 | 30,329 | 30,329 |

The stand-in, on 2 Mb for `lean` and on 60 kb for `larkspur`. Some rows are from before the last changes to the interpreter, and say so.

| Run | Seconds: old | New | Thousands of pages: old | New |
|---|---|---|--:|--:|
| `lean`, 1,024 threads, four nodes of 4 cores, slow link | 20.1, 17.0, 17.8 | 17.3, 17.0, 15.9 | 633 | 571 |
| `lean`, 256 threads, **16 nodes of 1 core**, slow link | 14.9, 15.0, 15.9 | **37.7, 18.4, 22.9** | 1,814 | 2,055 |
| `larkspur`, 1,024 threads, four nodes, slow link; earlier, one run, side by side | 54.0 | 52.2 | 26 | 33 |
| `lean`, 16 threads, four nodes of 2 cores, slow link; earlier, on a quiet host | 11.0, 11.2, 11.9 | 11.0, 11.2, 11.7 | 579 | 574 |
| The same over loopback | 8.1, 8.1, 8.5 | 7.5, 7.5, 8.2 | 593 | 625 |
| `lean`, 64 threads, 16 nodes of 1 core, loopback; earlier | 7.2 | **10.6** | 2,124 | 1,419 |

**So on nodes of one core it is slower than the old code**, by a quarter to a half; the 37.7 s run overlapped another. The loss is in the counting phases. Each slice is
fetched exactly, by a request of its own, which makes 620,000 requests against 470,000, and the core that interprets and sends them is the only one that
the node has. I did not show that this is all of it. With 1,024 threads there are also about 1.7 times as many waits, though they cost no time there.
The next idea is to send one request for all of a batch's extents that share a home.

In the last row, the old code with its two switches moved 1,635,000 pages and took 385,000 misses. The new code, with no switch, moved fewer pages and took 85,000.

Once pages could be split, two pairs of runs, side by side on four nodes of 2 cores and the slow link, gave 11.3 and 25.2 s for minimap2 `-c`, against the old code's 18.6 and 27.0 s;
and 11.2 and 24.3 s for racon, against 15.3 and 24.8 s. New was ahead in all four, but by less than the pairs differ from each other.

## The thread that hands out tasks

Two designs were built for it. The first is running ahead. The second remembered each thread's last 32 misses, and at a miss fetched the four
pages that had followed it the time before, under the same rule. That is what sending a task's pages along with its lock would do, seen from
the requester. It is in commit `48f4548`.

racon on 500 kb, with 8 threads spread over four nodes of 2 cores on the slow link, on a quiet host. Seconds:

| Old code | Neither | Running ahead | Repeating | Both |
|---|---|---|---|---|
| 20.1, 15.5, 18.7, 21.2 | 12.1, 15.4, 10.9, 20.8 | 19.5, 12.2, 9.9, 22.5 | 9.8, 10.5, 20.6, 16.5 | 22.7 |

Every variant has a fast mode, with about 26,000 misses, and a slow one, with about 42,000. I first read the first round as proof that running ahead
did harm, and three more rounds showed that to be chance. **Neither design made a difference that can be told from that noise.** wtpoa-cns over loopback
took 4.5 s with the old code, with running ahead and with both, and 4.7 s with neither (one run each). Repeating added a fifth or more to the requests in SKESA and in
slow runs of racon, so it was removed. Running ahead stays because it replaces the search for a table's cursor, and copies a table twice as fast.

My wrong guess, and the model's, was that the serial thread's misses would be on *different* pages, which could be fetched together. In these runs, which were made
before pages could be split, they were nearly all on the *same* few pages, which workers took back between one task and the next:

| Program | Where the misses were |
|---|---|
| racon | Each task that the main thread queues touches the queue, its lock, its own stack and a block of tasks. Workers take each of those back before the next |
| minimap2 `-c` | One page, with over half of all the waiting |
| wtpoa-cns | Two pages of locks, on which idle workers poll |
| SKESA | The main thread's stack, and 50 pages that all workers write |

No prefetching can help with those. They need the page to be split, or to stay longer with the thread that fills the queue.

## What is left

- **Tables are copied only once threads have arrived.** An instruction that looks up keys which it already has gets several extents at once, which keeps the link full.
  One whose keys depend on its last load still waits for each extent in turn. Copying before a job spreads, and keeping the copies when it gathers, are not built.
- **First touches are as they were.** A growing heap claims extents ahead, and took 24 misses for 200 MB. A thread that maps, fills and unmaps 1 MB takes two
  round trips each time on the slow link. Claiming at `mmap` would hurt the common case in which other threads fill the buffer; it was not tried.
- **The 240 GB run has not been repeated** without its two switches.
- Values in vector registers are unknown to the interpreter, so it loses a pointer that is copied through one. So are values in split pages.
- **It is more code, not less.** Without tests, policy's part went from 379 lines to 456, and the interpreter has 1,160 more. Policy has 14 constants for prefetching,
  the worker 6 and the interpreter 3.
- Running ahead has not been shown to gain 5% on two real programs. They should be timed again, with and without it, now that pages are split.
