# Scheduling the program's threads ourselves

## The problem

A miss wakes a thread on each of up to three nodes, and then the thread that missed. On a node whose cores are all computing, each of those
must win a core from the kernel's scheduler, and one that loses waits for the next tick, 4 ms later. So beside computing threads the slowest 1% of
misses took 30 to 60 times as long as the network and the kernel needed ([fault-path.md](fault-path.md)). We had worked round that one cause
seven times: with a thread that sent for others, threads that copied pages, naps, polling, nice values, short slices, and a thread that ended holds.
[None of them gained anything](subtraction.md) that we could measure on a real program, except polling.

The same scheduler also switches between computing threads every 3 ms. With 1,024 threads on 8 cores, the stand-in used a quarter more CPU time than with 8.

## The options

| Option | Verdict |
|---|---|
| Run the program at nice 19, or as `SCHED_IDLE` | Measured earlier: it helps. But without privilege it cannot be undone, and beside any other process the program gets almost nothing. Rejected |
| Keep a core for messages | Reasoned only. It costs an eighth of a small node, and all of a node with one core |
| Poll on a timer, every 100 us | Reasoned only. It adds 50 us to each of three hops, and costs a core 5% even when nothing comes |
| **Let the socket interrupt a thread that is running** | Chosen, for messages |
| **Admit no more kernel threads than there are cores** | Chosen, for threads |
| One loop for each core, which switches threads without the kernel | Built as well: see [loop-for-each-core.md](loop-for-each-core.md) |

**Interrupts.** A thread that is already on a core needs no scheduler, only a signal. Sockets are set to send `SIGIO` to the whole process, and that signal
is unblocked only while a thread runs the program's code. So the kernel itself picks a thread that is at a safe point, with no bookkeeping of ours. The
thread handles whatever has arrived and goes back. The kernel offers a signal to the main thread first, so that thread listens while a core is idle, and
the program is then left alone. One timer for the node works the same way, and ends holds and slices.

**Admission.** Each of the program's threads is still a kernel thread, but runs only while it has one of the node's cores. One whose page has come goes first.
The others are ordered by virtual runtime, as in Linux, but with slices of 20 ms. When a core is handed on, the next thread is confined to that core for
the moment of its waking, because the kernel gives up looking for an idle core when the machine is busy. We did not measure that step alone.

## What it gave

`scripts/bench-paths`, on a quiet AMD host, two nodes of 8 cores, checkpoints on, runs of 2 s, alternated three times. "Before" is `49ee6da`, and "after" is
the first working version. The floor, which is a bare round trip and the kernel's work, was 111 to 129 us.

| One uncontended miss, us | Before: median | After | Before: 99th percentile | After |
|---|--:|--:|--:|--:|
| Idle nodes, a load | 53-60 | 66-68 | 112-126 | 135-149 |
| A computing thread on each core, a load | 180-193 | 194-200 | 3,876-3,912 | **286-347** |
| The same, a store | 217-224 | 188-198 | 3,885-3,918 | **296-330** |
| Four on each core, a load | 143-162 | 200-224 | 3,938-7,376 | 680-2,909 |
| The same, a store | 180-210 | 226-256 | 3,826-6,815 | **341-408** |

So the tail fell more than ten times, and the median rose a little, since a signal costs more than a wake-up that succeeds.

## What went wrong

- **The directory's rate halved**, from 228,000-243,000 requests a second to 118,000-132,000, on 32 nodes of one core. Each message now cost a signal and a
  system call of its own, where a receiver that waits for a core finds many at once. [directory-rate-again.md](../scale/directory-rate-again.md) goes on from there.
- **We expected this to explain the millisecond misses of real programs, and it did not.** [The trace](../memory/why-misses-are-slow.md) showed that those were holds.
- **On a shared host it shows nothing.** Our first measurements, at a load of 95, were as bad after as before. An interrupt cannot help a thread that has lost its core to another process.
- **Separate virtual machines gain little.** Their packets pass through a process of the host's, which needs a core too. With all 8 cores computing, a miss
  there took 2.2 to 2.8 ms at the median, before and after, and about 10 ms at the 99th percentile. Since Linux 6.12 a thread with a shorter slice goes first when
  it wakes, so we gave the program's threads a slice a little longer than the usual one. In two pairs of runs the 99th percentile went from 10.2 and 9.8 ms to 10.1 and 5.9.
- **A thread that was handed a core could take it from the one that was handing it over**, which might still have had messages to send. The program's threads
  now never preempt anything when they wake. With four threads a core, on one virtual machine, the median load went from 173-181 us to 153-172, and its 99th percentile
  from 301-1,565 us to 287-407. Stores went from 441-782 us to 338-2,083, so a stray tick remains that we have not traced.
