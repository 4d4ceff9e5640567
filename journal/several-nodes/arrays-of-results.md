# Arrays of results, and counters that all threads add to

## The problem

With [split pages](split-pages.md) and [the allocator](allocator.md) in place, minimap2 and hifiasm still gained nothing on eight machines and little on one host.
A trace of minimap2 on four nodes had 65,500 misses, and 41,000 of them were at six stores. Each task leaves its results in arrays that are indexed by the task, and thread *t* of *n*
takes the tasks *t*, *t* + *n*, and so on. Every word is written once. So a split saves the queue for the page, but not the miss.

Counts of misses here are from four nodes of four cores on half of a busy host, with 16 threads. Times from that host show only large effects.
[The scorecard](scorecard.md) has the times from quiet machines.

## The options

| Option | Verdict |
|---|---|
| Stores that do not wait, which was [my next idea](../scale/new-pager-on-machines.md#what-to-try-next) | Not built. I had overlooked that the second promise forbids it: a store done remotely completes before its thread goes on |
| Send each store to the page's owner, and wait | Reasoned only. It still costs six round trips for each task |
| Prefetch whole pages | Reasoned only. Another node takes the page long before the next task ends |
| **Split the pages ahead of the threads, and prefetch each thread's own words** | Chosen |

An instruction's misses are a fixed step apart. After three, its thread asks for the next four elements, and the window doubles up to half a second's worth. Pages in
the window that are still whole are split first. minimap2's waiting fell from 34 s to 7 s at the first try, and those six stores from 41,000 misses to about 4,000, most of them in tasks that were stolen.

Threads used to be dealt round the nodes in turn, so two four-byte elements in one part always belonged to different nodes. They are now dealt a node's worth at a time.

## What went wrong on the way

**It made racon 29% slower and wtpoa-cns 22% slower**, on a quiet host, where minimap2 took 19% less time. Many things are a fixed step apart: a thread's own blocks, the records that
a parent visits in turn, and tasks in queues from which threads steal. And a record that was not foreseen cost four misses in parts, where its page had cost one. Two conditions cured it.

| Split ahead if | racon's splits | Its requests | wtpoa-cns's splits |
|---|--:|--:|--:|
| The misses are a step apart, and other nodes use the page | 945 | 130,000 | 1,095 |
| And another thread of the node is in the same array, with the same step | 716 | 113,000 | 464 |
| And under 15% of that instruction's faults break a stride | 193 | 74,000 | 6 |

**Parts were too jealous.** A node kept every part that it had written from any other node's guess. That is right for a counter, and wrong for a result: racon's main thread copied
a worker's string at one miss for every 64 bytes. Now a part goes to a guess, unless the node has regretted that before, by missing it within 20 ms. It is the rule that pages have.

**The messages cost more than the misses had.** Each part's transfer interrupted all of its holder's cores twice, and went in a packet of its own. hifiasm's correction made 148,000 requests in 13 s.
Parts now arrive without permission after a split, so one that nobody has touched leaves without an interrupt. The same makes the first use of a prefetched part visible, so
a stride is extended before it runs out. A window's requests leave together, and all parts of a page have one home.

**A store across the end of a split page joined it**, since that had been the cure for [a wrong answer](../proof/checking-the-new-pager.md). hifiasm has such a store in its array of per-thread records, so that
page was joined every few tenths of a second, and then held for 30 ms at a time. Now the neighbour is split too.

**Longer guesses along the input did nothing.** I expected a node's threads to read neighbouring reads, and let the test of a guess stay open for 2 s. But the allocator sorts blocks by size, so they are not
neighbours. The misses stayed at 17,000, and it was taken out.

## Trials on a slow link

On eight machines, 64 threads took tasks of 10 ms from a counter on their parent's stack, at 500 a second where 6,400 are possible. The page was split every time, and joined again within a tenth of a second.
A trial was allowed 30 ms to settle, which on that link is ten misses, and any one node could end it. A node that had mostly held the whole page had hardly waited for it, and always did.

A trial now has the time of a hundred misses, and a node may always keep three quarters of a thread waiting. That gave 2,570 and 2,610 tasks a second, against 550 and 480. A page also stays split past its term while its
parts are moving, and no longer is joined just because a node misses many of them once. That last rule had kept joining wtpoa-cns's page of worker records: its waits for repeats fell from 5.3 threads to 1.5.

Such patience let a page with a saturated mutex stay split, at 2.8 million locks a second for 12. Its threads were asleep, and so not waiting for parts. Those sleeps now count.

## Adding at the owner

A counter that all nodes add to visits each in turn, so the wait grows with the number of nodes. A locked addition to such a word is now sent to its owner, by the way that futex operations take.
The thread waits for the old value, and the runtime sets its registers and flags. This is a small part of [delegation](delegation.md), which had been deleted. It is not used for a counter that only
one node adds to, or by a thread that is back so soon that one node alone would be faster.

On the busy host, tasks of 1 ms went from 7,500 a second to between 11,500 and 12,200, where 16 native threads did 14,800.

**Loads were sent too, at first** (`447a100`), so that a barrier would never move. A barrier of 1,024 threads on 32 nodes, 1.6 ms apart, then took 148 ms for 65. Each thread made
six round trips of its own, where a node's threads had shared one visit of the page. So barriers are as they were: the page tours the nodes twice. To do better, a node would have to
combine its threads' additions, and answer their loads from the same reply.

**My first test for a private counter was wrong**: that nobody else had added since this node last did. On real machines a node's eight threads arrive together, so nearly every counter looked private. It now takes whole round trips.

## A second way to overlap one thread's misses

wtpoa-cns's main thread takes about 20 misses to hand over a task, on the same buffers as the last time that it served that worker. [Running ahead](prefetching.md) finds few of them. So I remembered, for each page that keeps coming back, which misses had
followed it twice running, and fetched those with it (`a707ba7`).

| wtpoa-cns, spread | Without | With |
|---|--:|--:|
| The main thread's misses | 37,500; 39,300 | 29,600; 30,400 |
| Seconds, loopback | 15.1; 17.5 | 15.4; 16.9 |
| Seconds, slow link, one run | 58.4 | 48.8 |

On the slow link it still did not gain enough to be spread, and racon showed no gain, so it was removed. A page that is prefetched is not missed, which hides it from the sequences that are being learnt.

## What falls short

- **Stolen tasks.** Threads on the first node do not miss their input, so they finish early and steal. Each theft reads every thread's counter, which then costs its owner a miss. On eight machines that is a quarter of minimap2's waiting.
- **Each task still misses its input once**, and all of it leaves over one machine's link.
- **An array of bytes** has eight tasks in a part. hifiasm has one, which costs a miss for each task unless a node has a multiple of eight threads.
- **Tables are not copied before threads arrive.** They are fetched an extent at a time, once an instruction has shown itself to be a look-up.
