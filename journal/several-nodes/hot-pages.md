# Hot pages

## The problem

With read-ahead in place, the main job (the stand-in's `larkspur` profile, 1,024 threads, 31 machines of 8 cores, 1 ms
round trip) still did not finish in 200 s. It took 22 million faults and used 1,320 CPU-seconds, under 3% of the
machines. Tracing every trap by instruction and address found four separate causes. All figures are single runs.

## 1. A library call reads the page that holds the program's locks

The linker puts `.got.plt` beside `.data` and `.bss`. So every `memset` on every node read the page with the work
queue's mutex, and every lock stopped all of them.

| Option | Verdict |
|---|---|
| Own the page in parts, and trap every access | 160,000 calls a second on each node, at 4 us each and with a limit of 350,000 traps a second. Needs patching as well. Not built |
| Patch the jump to go straight to its target | Wrong if the slot is ever rewritten, and we cannot see that happen. Not built |
| **Move the slots when the program is loaded** | Sound, since only the stub and the relocation name a slot |

Depth 4, 256 threads, 7 machines: the correction phase took 4.3 s, and 8.2 s with `--no-jump-slot-move`.
It covers the main program's ordinary stubs, not its libraries' or `.plt.sec`.

## 2. A thread's scratch space shares a page with the end of a table

This was the 22 million. Each thread builds a shard of the graph, and later allocates its aligner right behind it. The
thread writes that page all the time and every other node reads it at random. No hold can help, since the writer needs
the page for as long as it runs. Trapping cannot either: about 4% of all look-ups land in such a page.

| Option | Result on 31 machines |
|---|---|
| Set glibc's `mmap_threshold` to 64 KiB, so large blocks get their own pages | Faults fell to 850,000 in 70 s, but the job was still far from done. Every large `malloc` then updates glibc's statistics, in the page that `memset` reads a threshold from, so cause 1 came back inside libc |
| **Add a page to the size of large requests**, in the program's own calls of `malloc`, `calloc` and `realloc` | See [main-job.md](../scale/main-job.md) |

It has since been replaced: see [keeping-blocks-apart.md](keeping-blocks-apart.md). That padding protected only a block's end. It does not reach `operator new`, calls made by libraries, static programs, or small
objects that sit side by side. It costs at most an eighth more address space, untouched. `--no-padding` turns it off.

A review showed that neither change was as sound as claimed. Some twenty ways of linking gave right answers, but two
programs crashed that run natively:

- **An allocator may give more than it was asked for, but may not be asked for more than it is later told.** With
  tcmalloc, 256 KiB blocks freed by `tc_free_sized` ended in `SIGSEGV`. Smaller blocks, and jemalloc, showed no harm,
  which nearly hid it. Looking for such functions among the program's imports would miss a library that calls them, so
  padding now needs `malloc` to carry glibc's symbol version, and no `LD_PRELOAD`. That gives up padding for musl.
- **The file still names the old slot.** `MADV_DONTNEED` on the program's code brought the old stubs back, and they
  jumped through slots that nobody had relocated. Relocating those would serve only lazy binding, so each now leads to
  a jump through its new slot.

## 3. The lock's page leaves in the middle of a critical section

A thread locks, then faults on the data, and meanwhile other nodes fetch the lock's page only to find it locked. So a
page that keeps coming back is *gripped*: its hold stands still while its thread waits for another page, and is
stretched while the lock is handed on, up to 12 ms a visit. The hold itself doubles when the page is missed at once
after it leaves, unless the thread is only spinning. The job above took 20.9 s, and 25.1 s with `--no-long-holds`.

## 4. Sleepers drain one for each trip of the page

A wake took the oldest waiter, who was nearly always on another node, so each hand-over cost a visit. Threads waited
1 to 2 s for a mutex that was free. A wake now prefers waiters on its own node, except every 127th time. At depth 30
the correction phase went from 14.0 s to 10.9 s, where 8.6 s is the CPU time alone. That run also had the fix to
stores in [reading-ahead.md](reading-ahead.md).

It was every 128th when that was measured. An extent's words share the count, so of two that are woken in turn, one
never had a fair wake. That was found by reading, and a prime cures it for any short cycle.

## What it cost elsewhere

Two threads on two local nodes that pass a semaphore back and forth took 1.1 to 1.2 ms a round, against 0.39 ms with
`--no-long-holds`. The waker kept the page for a hand-over although the thread that it had woken was on the other node, and
then slept with the page still held. Now only a wake on the same node stretches a hold, and a thread lets go when it sleeps:
0.31 and 0.38 ms, alternated with the old on a busy host.

## What did not help: running guest threads nicer

On 32 busy machines a fault took about 10 ms, against 2 ms on idle ones, so I ran guest threads at nice 10, to let the
threads that move pages go first (commit a16a540). At depth 30 on 7 machines the job took 28.8 s with it and 28.4 s
without, so it was removed. Giving a waiting thread a short slice as well had earlier shown 32.4 s against 34.8 s, which is
within what single runs vary by here.

## One page, nothing else

`workloads/hot-page.c`, 32 threads on four machines of 8 cores, against natively on one of them, before change 4:

| | Native | Tessellate | `--no-long-holds` |
|---|--:|--:|--:|
| Mutex, operations a second | 23.3 M | 23.4 M | 26.1 M |
| Mutex, longest wait | 3 ms | 190 ms | 177 ms |
| Counters, operations a second | 661,000 | 364,000 | 346,000 |

The whole job moved under 700 pages a second. I expected long holds to matter here, and they did not: with every core
busy, a page already stays for milliseconds while its threads wait to be scheduled.

Per-thread counters in one page run at one node's speed at best, since only one node can write at a time. That needs the
page owned in parts, or the store done at the owner. See [delegation.md](delegation.md).
