# Delegation: bringing the access to the page

## The problem

[Holds](hot-pages.md) make a bouncing page bounce less often, but only one node can write it at a time. Per-thread counters
in one page ran at 0.55 times the speed of one machine, on four. A barrier of 1,024 threads took 70 to 85 round trips,
since its page visits each of 32 nodes twice.

## The options

| Option | Verdict |
|---|---|
| Longer holds | Right for a lock with its data, and kept for that. No use here |
| **Run the access at the owner** | Kept, for words that many threads change: barriers and shared counters |
| **Own the page in words** | Kept, for words that one thread changes |
| Move the thread to the page | Only reasoned about. A move and its return cost at least four round trips where a delegation costs one, and a page that is wanted by all collects every thread on one node. Automatic placement already does that when spreading loses |
| Patch the hottest instructions | Only reasoned about: see the end |
| Let every node write its own copy, and merge the differences | Not built. A load of another node's word would not trap, so it would break the first promise |

The two that were kept turned out to be one protocol, in `crates/protocol/src/coherence/split`. A delegated access finds
the owner as a futex operation does, and the answer may bring the word with it. The directory is unchanged.

## What each gains

`scripts/bench-hot-pages`: 32 threads spread on four nodes of 8 cores, on one quiet 32-core AMD host, against natively on 8 cores.
Thousands of operations a second, worst and best of three runs of 3 or 4 s, which include the time to notice the page.

| | Native | Holds only | At the owner only | Both |
|---|--:|--:|--:|--:|
| A counter for each thread, once per 20 us | 396-400 | 227-229 | 232-233 | **804-839** |
| The same, 1 ms apart at 200 MB/s | 395-408 | | | 793-831 |
| The same, placed automatically | 398-401 | | | 660-768 in five runs, 373 in one |
| The same, once per 12 us | 662-665 | | | 957-987 |
| The same, with no work between | 1,011,000-1,120,000 | 722,000-777,000 | | 705,000-804,000 |
| A word that all read once per 20 us, and one seldom writes | 396-407 | 1,310-1,465 | | 1,180-1,385 |
| One atomic counter, once per 200 us | 40 | 18-19 | as for both | **43-69** |
| One mutex with its data | 25,000-28,000 | 51,000-54,000 | | 50,000-57,000 |
| The same, 1 ms apart at 200 MB/s | 29,000-31,000 | | | 37,000-41,000 |
| Barrier of 1,024 threads on 32 nodes, 1 ms apart: round trips | | 67-71 | as for both | **25-29** |

The two middle columns and the first mutex row were measured at 2185f97, when the first version of the policy gave 289 to 627
for the counters, 20 to 26 for the atomic counter and no gain for the barrier. Running at the owner does nothing for the counters:
a round trip is longer than their work, so its trials fail. Its switch, `--delegation at-owner`, has been removed; 1ef0e65 has it. The mutex stays with holds: under 910 pages a second, and no wait
over 0.15 s. **The word that is mostly read loses 5 to 10%** to trials that fail. They come half as often each time, so
a longer run should lose less; I did not measure one.

Real programs, forced to spread, gain nothing that I could measure. Small inputs, 8 threads on four nodes of 2 cores, on a very
busy host; seconds, range of three:

| | Holds only | Both |
|---|--:|--:|
| SOAPdenovo2 | 3.8-4.6 | 3.9-5.3 |
| `megahit_core assemble` | 5.3-7.3 | 5.3-9.1 |
| minimap2 | 12.0-14.9 | 10.1-15.2 |
| bwa, range of seven | 0.6-1.5 | **1.4-1.9** |
| The stand-in, `larkspur`, before the 50 ms rule below | 6.0-6.8 | 5.5-8.4 |

An earlier series, also before that rule, had the first two 11 to 48% slower in all six pairs. A later one, with it, had
delegation slower in eight pairs of twelve, by 2 to 23% except for one at 77%, and faster in four. So a loss of a few per cent
is likely, and the noise here is too large to size it.

**bwa's one-second run is plainly slower**, in all seven pairs, and that is not cured. One traced run made only 603 delegated
accesses. All were trials of about one page, which every node gave up three times, and in one of them two nodes waited some
90 ms. So the cost seems to be a few long waits and not the traps. My guess is a delegation that waits behind a hold and keeps
new pins out meanwhile. Rests double, so a run of minutes should hardly notice, but I did not measure one.

## Stores are never made in a mapped page

I first meant the owner to store with a compare-and-swap, so that its own threads could go on without traps. But that store
is made on another core than theirs. One of them could have a store to `x` still in its buffer and have loaded `y`, while a
remote thread stores `y` and loads `x`: both see zero, between nodes. Moving a page hides this, since the shootdown drains the
buffers. The cure is a `membarrier` after each store, or to unmap the page once. So a store always splits the page, and only
loads are served from a mapped one. This was reasoned, not observed.

Likewise nobody waits for delegations when a mapping changes. Whoever keeps the word checks its own cached rights as it makes
the access, and declines if they are gone.

## Knowing when it pays

A fetch is followed by any number of free accesses, and nothing counts them. So a node tries delegating on a page that has cost
it 50 ms, and pays for each trap and wait out of what the fetches were costing. Every rule here came from a failure.

- **A fixed price for an access let a tight loop through.** Counters with no work between them ran at 8.6 million a second,
  against 308 million with holds: on a busy host the traps never used enough of the cores to run the account down. Now traps
  are also paid for out of the work between them. The same loop ran at 312 million against 343, in 2 s with four trials.
- **The time between traps is not work.** Traps queue for one lock in the kernel. One fault in 64 is left unserved, and the time
  until it comes again is the price.
- **At a barrier, the lucky node vetoed everybody.** The first node in the queue hardly waits for the page. It saw delegation cost
  more, took the page back, and ended every other node's trial. Its threads lose the same time, but asleep. A page that threads
  sleep on is now judged by the time from one sleep to the next. 64 threads on 16 nodes, 5 ms apart: from 22 round trips to 11.5.
- **One reader could end it too.** A store to a Shared page was declined, so every node fetched the page in turn. Now the owner
  recalls the sharers itself. Found by reading the traces of the same runs.
- **A lock looks just like a barrier**: a few accesses, and a sleep. But delegating it stretches each critical section over
  several round trips. Swaps tell them apart: a lock needs two for each sleep, and a barrier one for a whole round. So per-thread
  mutexes in one page are not helped.
- **Pages that bounce for a moment are not worth it.** Without the 50 ms, minimap2 spread gave up 81 trials in 4.5 s.
- **Automatic placement gave up first.** Its scouts were called back after 0.1 to 0.2 s, with every thread stalled, before
  any trial had begun: 0.9 times native in five runs of six. Now waits for a page that is about to be tried do not count as
  thrashing, and half of the traps' time counts for the scouts as work.

Nodes tell each other nothing. They stay in step because rests and terms end at round numbers on the job clock.

## What is emulated

Integer moves, arithmetic, comparisons and atomics that lie inside one aligned 8-byte word. After one, the emulator runs up
to six more instructions in search of another access to the page, which makes a load, add and store one trap. A test runs random
bytes through it and through the CPU, and compares every register, flag and byte. Vector and floating-point accesses fetch the page.

## Two targets are missed

**The counters run at 2.0 to 2.1 times one machine, not 2.5.** An update takes 39 us, of which 20 are work. At 12 us of work
a node manages only 245,000 traps a second, so the limit is the [kernel's lock](../linux/traps-as-returns.md) and not the protocol: no
message is sent. I tried two things against it: one trap for the load and the store together, and a path to a kept word that
takes two locks for each access where it took five. The second cut the runtime's share of the CPU from 8.1% to 4.7% on two nodes of 4 cores.
Two ideas are left:

- A trap that changes neither the signal mask nor the alternate stack. In a C probe on an Intel host, 8 threads with 13 us of
  work between traps paid 6.8 to 7.7 us for ours, and 3.2 to 4.0 us for that. Kicks would then land in the runtime.
- Patching the instruction, which needs no trap at all. But the usual load or store is shorter than a jump, the code page is itself
  shared between nodes, and a stopped thread could be inside the patch.

**The barrier takes 25 to 29 round trips, not 20.** glibc's barrier makes about eight accesses and a wait in each thread, and the
last thread three more, which is the 11.5 that 64 threads take. The rest is mostly not the network: 2 ms apart, a round took 33 to 35 ms,
or 17 round trips. On that host each node has one core for
32 threads, and the owner serves 8,000 accesses a round on its own. A node's accesses already wait a fifth of a round trip to travel
together. Adding them up before they leave would spare the owner.
