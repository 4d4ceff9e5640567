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

RESULTS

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

Nodes tell each other nothing. They stay in step because rests and terms end at round numbers on the job clock.

## What is emulated

Integer moves, arithmetic, comparisons and atomics that lie inside one aligned 8-byte word. After one, the emulator runs up
to six more instructions in search of another access to the page, which makes a load, add and store one trap. A test runs random
bytes through it and through the CPU, and compares every register, flag and byte. Vector and floating-point accesses fetch the page.

NEXT
