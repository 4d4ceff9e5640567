# One loop for each core

## The problem

The runtime [admits kernel threads to cores](scheduling.md). So each miss that gives up a core costs a futex wake, a futex wait and a switch in the kernel.
If the next thread last ran elsewhere, it costs two changes of affinity as well. In profiles of the directory's benchmark, futexes took 6 to 9% of the time, and affinity
up to 3%. Grappa, Shenango and Seastar pay none of that: each core has one thread, which polls the network and switches between tasks by itself. We wanted to know what that is worth here.

## What we built

The prototype is `520dd2b`, where `TESSELLATE_LOOPS=1` chooses it. It is under 300 lines, because it changes only how a thread sleeps and wakes.

- Each guest thread is a stackful coroutine, from `corosensei`. Each core has one pinned kernel thread, which resumes whichever guest the scheduler names, and otherwise polls.
- The scheduler, the interrupts and [their coalescing](../scale/directory-rate-again.md) are the same in both designs. A loop still needs interrupts, since a closed program never yields.
- We had meant to keep one `Vcpu` for each core, and copy the vector registers at each switch. It was simpler to let each guest keep its signal frame, since entering a frame arms its
  signal stack too. The price is two `prctl` calls at each switch, which tell the kernel whose system calls to trap.
- A wait that only the kernel can end moves the coroutine to a thread of its own.

## What it gave

Both designs ran from one binary, in turn, without direct calls or split pages, on a quiet virtual machine of 8 AMD cores. The directory's runs had 256 threads
and 250,000 pages, lasted 3 s, and were made three times. The runs of single misses lasted 2 s, and were made twice. Every program checks its answers.

| | Kernel threads | Loops |
|---|--:|--:|
| Directory, 8 nodes of one core: thousands of accesses a second | 117, 129, 134 | **160, 151, 155** |
| The same, 2 nodes of four cores | 43, 40, 49 | 45, 53, 52 |
| One load on idle nodes, us: median | 70-80 | 69-74 |
| A computing thread on each core: median | 158-178 | 129-162 |
| The same: 99th percentile | 280-316 | 255-279 |
| Four on each core, a load: 99th percentile | 398-533 | 290-400 |
| The same, a store | 671-2,292 | **327** |
| A barrier of 1,024 threads on 32 nodes 1 ms apart, all on those 8 cores, ms | 62-72 | **46-48** |

The barrier's two columns are from different machines of the same kind, and from builds a few commits apart.

## Why we kept kernel threads

**The loops are faster**, by about a fifth when every thread does nothing but miss, and they have no stray ticks in their tail. We had expected twice that gain on nodes of
several cores. But there the time goes to TLB shootdowns, which both designs pay.

They are not better overall yet, because the prototype leaves out what a kernel thread gives for nothing.

- **Leases.** The kernel's timer stops a guest that has outlived its lease, even if the whole process was paused. That timer would have to follow the guest from core to core. This guards against wrong answers.
- **Direct calls and split pages.** Both find a thread's state through GS, leave signals unblocked, and name threads by the kernel's numbers. Revoking a part of a page relies on that.
- **Each thread's CPU time**, which the program can ask for and placement uses.
- **Soundness.** Rust may keep the address of a thread-local across a suspension, and then the coroutine resumes on another thread. The cure is to tie guests to cores, or to audit every
  thread-local, including those of libraries. The first run crashed for a reason of that kind: a guest that ended put back the signal stack of a thread that had gone.

A fifth of a benchmark of pure misses is much less in a real program, where a thread computes between them. We did not time a real program on the loops.
If the directory's rate ever limits one, this is the next step, and the figures above say what to expect.
