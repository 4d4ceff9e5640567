# Service cores, and what else a large node loses

## The problem

The more cores a node had, the fewer misses it served. `scripts/bench-paths directory` gave 178,000 a second as 32 nodes of one core, 92,000 as 8 of four, and 23,000 as 2 of sixteen.
We suspected [interrupts](../several-nodes/scheduling.md) and the node's locks. The aim was 500,000 for each shape. **Large nodes gained most, and every shape misses the aim.**

Figures are from virtual machines of 32 AMD cores, unless marked *shared*: those are from four cores of a busy one. The machines differ by a fifth, so compare only within a table.
The program is `workloads/paths/zipf.c`, which checks every access. Runs last 2 or 3 s, so they include warming up.

## Where it stands

Thousands of demand misses a second, counted as the benchmark does, with 1,024 threads and a million pages. Other work landed between these commits too.

| | `adc0b390`, one run | `aa46bf6a`, three runs | `3d00f966`, one run |
|---|--:|--:|--:|
| 32 nodes of 1 core | 178 | 204, 216, 222 | 205 |
| 8 of 4 | 92 | 110, 142, 132 | 119 |
| 2 of 16 | 23 | 78, 52, 92 | 52 |

The last column adds the last two changes of the next table, and has visits on. Its slowest miss on 2 of 16 took 0.18 s, down from 1.2, but its rates are no better.
On one machine, small variants of polling gave either 44,000 to 60,000 waits a second on 2 of 16, or about 110,000, with no pattern that we could explain.

## Each change

| Change | Gain |
|---|---|
| Messages are handled after their connection is unlocked, in chunks, on any core. A chunk's pages are dropped in one call. A thread stays steered to its core from miss to miss | The three together, without service cores: 47,000 to 97,000 waits a second on 2 of 16, and 116,000 to 141,000 on 8 of 4. One run each. We did not time them apart |
| Service cores | The next section |
| Sockets are written outside the outbox's lock; each core has its own counters, histogram and list of unsettled blocks | Too small to tell from noise. That lock was the only one that threads often slept on: 8 of 10 samples |
| A thread spins for 1 ms, not 250 us, if its last reply came so soon | Median miss 619 to 511 us with a thread for each core; racon 11.5 to 11.3 s. One run each, of a fixed 1.5 ms. In a trace, waking took 66 us of 411 |
| Only running time counts towards staying in [translated code](../several-nodes/translated-code.md) | *Shared*, 4 nodes of one core: 50,000 and 49,000 waits a second became 75,000 and 81,000 |
| A reply does not wait for its last core if that is now a service core | A bug of this work, found by reading after the slowest miss on 2 of 16 took 1.2 s |
| Beside a service core, a long queue of replies preempts later | *Shared*, 2 of 2: 23,000, 34,000 and 29,000 became 42,000, 38,000 and 33,000 |

The fifth was a surprise. Counting signals showed seven for each miss. The page of global variables had been split as the threads started, and a thread must touch such a page
16 times in 800 us to stay translated. One that waits for a miss after every seventh touch never did.

## Signals or a service core

Here 128 threads compute for 0.4 ms between accesses, and natively make 83,000 a second. The service core is one of the node's own. Thousands of accesses a second, alternated:

| Cores of a node | Signals only | The runtime chooses | Always one, on other machines |
|---|--:|--:|--:|
| 4 | 24, 25, 27 | **29, 30, 31** | 32, against 24 |
| 8 | 20, 21, 22 | **31, 33, 32** | 37 and 38, against 23 and 21 |
| 16 | 38, 37, 38 | 39, 33, 41 | 38, against 23 |

The last column is from before the longer spin. On 16 cores signals have since caught up, and we do not know which change did that.

When threads do nothing but miss, [batches](directory-rate-again.md) already avoid most signals. One service core then lost: 86,000 against 97,000 on 16 cores, and 121,000 against 141,000 on four.
Four of them on 16 gave 95,000. So their number follows the load, up to a quarter of the node. `crates/policy/src/scheduler/service.rs` has the rule, whose thresholds are estimates.
`TESSELLATE_SERVICE_CORES=N` overrides it, for tests.

Real programs on four nodes of 8, with 32 threads. Seconds, one run each, all with the native answer:

| | Native on 32 | Signals only | Always one | The runtime chooses |
|---|--:|--:|--:|--:|
| racon, 4 Mb | 7.0 | 13.4 | 12.9 | 13.0 |
| `minimap2 -c`, 10 Mb | 8.7 | 16.2 | 13.7 | 13.5 |

In profiles with 64 threads, a quarter to a third of all core time was idle, which no service core can cure.

On inputs twice that size, at `3d00f966`, racon took 26.8 and 24.7 s against 49.7 natively on 8 cores: **1.9 and 2.0 times, where the aim is 2.4**. minimap2 took 32.9 and 33.1 s against 57.2:
**1.7 times, where the aim is 2.3**. The two native runs were made side by side, once, with 8 threads, which may flatter us. `659e4096` had 1.8 and 1.5 on another machine.

## The floor is the shootdown

On a node of 8 cores, a trace gave **48 us for each change of protection**, and as much for a drop. Linux flushes even when it only allows writing again.
racon made 1.3 of them for each miss. Half a million misses a second leave 64 us of a core for each, for everything. Drops can share a flush, but
`UFFDIO_WRITEPROTECT` takes one range. So we believe that the aim is out of reach for nodes of several cores on these machines. On 32 nodes of one core the profile is flat, at about 150 us for each miss.

## What failed, and wrong guesses

- **We expected the scheduler's and the predictor's locks to matter.** On 2 of 16, all contended mutexes together took 0.5% of the samples, and the scheduler about as much. So they are still one for each node.
- The first rule gave a service core back whenever the host took it for 250 us, and priced a signal at 10 us. It got 28,000 where a fixed core got 38,000.
- More idle helpers, doing bulk work on the service core, and not spinning beside one: all within 30,000 to 32,000, against 31,000.

## Only reasoned about

- **Traps still share the kernel's signal lock**, at [about 350,000 a second](../linux/traps-as-returns.md) for a node. Leaving kicks unblocked and the stack armed would double that, but leases and revocations
  rest on a kick never being lost. Only threads with signal tables of their own would remove it. The main job needs 10,000.
- **Taking many pages with one flush**: hold their frames with `vmsplice`, drop them all, then read the pipe. If the kernel replaced a frame in between, a store would be lost. Not built.
- **`UFFDIO_MOVE`** would take a written page with one flush in place of two. In racon that is a seventh of the flushes at most.
- **Fuller frames on 32 machines.** 1,024 waiting threads have about one message under way for each of 992 pairs of nodes, so there is little to gather, however long one waits. That needs relays, or several misses for each thread.
