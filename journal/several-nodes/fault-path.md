# The fault path on busy nodes

## The problem

On 32 busy machines a fault took about 10 ms, against 2 ms on idle ones. `scripts/bench-paths` shows the same on one host.
With two nodes of two cores, a fault took 85 us when they were idle, and 4 to 8 ms with four computing threads for each core.
The slow times were multiples of 4 ms, which is the scheduler's tick.

Figures marked *shared* are from four cores of an Intel machine on which compilers were running at nice 19. Those marked *quiet*
are from a 32-core AMD virtual machine that ran nothing else. Nothing here was measured on separate machines.

## Where the milliseconds went

`/proc/PID/task/*/schedstat` says how long each thread was runnable but not running. With 16 threads on those four cores, each
computing for 0.5 ms between accesses, the two receivers ran for 1.0 s and **waited for a core for 2.9 s**, in 3 s. A guest thread
waited 1.3 ms each time that it ran.

Reading the code beside that gave three causes. The first two were not measured apart.

1. **We gave cores away.** A `parking_lot` lock calls `sched_yield` after a very short spin. A thread was woken while its waker
   still held the shard's lock, which it needed at once, so it often yielded to a thread that then computed until the next tick.
2. **Threads lost their cores while holding locks.** A guest sent its request under the locks of the shard and the connection.
   Sending wakes a thread, which may take the sender's core. A receiver that then needs either lock waits, with all its peers.
3. **The scheduler is fair.** A short slice lets a receiver go first only if it has not had more than its share. After 50 us of
   work beside four guests, that takes 200 us. Woken sooner, it waits for the tick.

## What was kept

The locks on the path are the standard library's, which sleep rather than yield. Messages and wake-ups wait until the shard is
unlocked. When more guests are awake than there are cores, they leave sending to a courier thread. A receiver writes once to each
peer for all that it has read. `--no-batching` turns off the last two.

One uncontended load beside four busy threads for each core, with checkpoints, *shared*, alternated, in us:

| | Median | 99th percentile |
|---|--:|--:|
| Before | 6,410; 4,631; 796 | 28,000; 18,500; 7,800 |
| After | 1,032; 571; 656 | 11,700; 10,900; 10,900 |

## Against the third cause

*Quiet*, three runs each. The load is on two nodes of 8 cores with one busy thread for each core. The stand-in ran at depth 120,
with 128 threads on eight nodes of 4 cores and the slow link.

| | Load: median, us | 99th percentile | Stand-in: median fault, us | Time, s |
|---|--:|--:|--:|--:|
| `--no-batching` | 135-153 | 3,720-3,939 | 2,511-2,863 | 21.4-23.2 |
| Default | 123-172 | 3,586-3,700 | 2,543-2,735 | 21.9-22.7 |
| `--guest-nice 10` | 141-168 | 2,424-3,432 | 2,223-2,559 | 22.7-23.9 |
| `--guest-nice 19` | 143-175 | 728-2,848 | 2,111-2,271 | 21.0-22.1 |
| A slice of 0.5 ms for threads that wait (`bea749d`) | 161-174 | 3,754-3,894 | 2,847 (one run) | 23.1 |
| That, and nice 19 | 145-165 | 270-2,246 | 2,047-2,287 | 21.3-23.6 |

Only weight helps, and nice 10 is not enough. At nice 19 the receivers' wait for a core fell from 267 us a time to 66 (*shared*).
`SCHED_IDLE` guests were no better than that in one run: 4.7 ms against 1.0 at the 99th percentile. Short slices for guests doubled the
receivers' wait, since they no longer stand out, and were removed.

**Nice 19 is not the default.** The stand-in gained nothing that could be told from noise. And without privilege a thread cannot take
it back, so beside any other process in its scheduling group the program would get a seventieth of a core. It suits machines that
run nothing else.

So the 99th percentile under load **misses** its aim of five times the floor: it is one tick. What is left at nice 19 is, I
believe, the woken guest's own wait for a core. The next idea is to schedule guests ourselves: keep no more runnable than there are
cores, and kick one aside for a thread whose page has come. That was only reasoned about.

## Idle nodes

*Shared*, two nodes of two cores: 85 us for a load at first, which was 1.2 times the floor and 6.7 times the polling floor. Some dozens of
commits later it was 126-144 us, against 95-122 for the old build run in turn, and 2.1 times the floor in the worst run. On one core,
where only the work counts, stores cost what they did (55-59 us against 60-63). Loads went from 53-57 us to 65-66, and back to 51-52
with `--no-read-ahead`, so that much is spent deciding what else to fetch.

## Reading in order

A scan ran at 48% of sealed TCP. A profile showed two threads doing nearly everything: the owner's *urgent* receiver protected, copied,
sealed and sent each extent, with faults waiting behind it, and the reader's bulk receiver opened, copied and installed it. Now messages
for 32 pages or more go to porters. *Shared*, where there are hardly cores to spare for them: 517, 804 and 779 MB/s, against 725, 560
and 658 with `--no-porters`, which proves little. One run beside its floor gave 73%, when the floor was down from 2,127 MB/s to
962. The next idea is to copy pages straight into the stream and install them straight from the buffer, which saves two copies.

## Migration

On the slow link a move takes 1,889 us, inside two round trips and 200 us. On loopback it took 615 us, where about 320 are allowed. With
spare host threads, and the stack sent for by the receiver rather than by the thread, it took 484 to 832 us (*shared*), so it is still
**missed** there. A move wakes five sleeping threads in turn, at 30 us or more each. Sending the stack with the thread would save two.

## The directory

[directory-rate.md](../scale/directory-rate.md) goes on from here.

Four nodes of one core, 128 threads, Zipf 0.8, half of them stores, *shared*. Thousands of accesses in 3 s, alternated:

| `--no-batching` | `--flood-nap 0us` | Default: a flooded, crowded node naps for 100 us between rounds |
|--:|--:|--:|
| 125, 110, 100 | 176, 137, 213 | 189, 174, 202 |

Batching gains about 1.7 times. The nap's gain is within the noise. The best rate was 77,000 requests a second on four cores, or 52 us of
a core for each, where a million on 32 cores allows 32 us. So that aim is very probably **missed**. The profile is flat: sending takes about 16%,
futexes 9% and page tables 15%. The next idea is to run several guest threads on one host
thread, so that a fault costs no sleep.

On four nodes the busiest shard served 1.1 times the mean. On 32 it served **2.7 times, where twice is allowed** (one run, on a very busy
host). The pages are in order of popularity, so the first extent has 9% of the accesses, and an extent has one home. The cure would be to
deal out a hot extent's pages to several homes, which the protocol cannot do: a request for a run of pages relies on their having one.
