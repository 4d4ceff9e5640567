# A child beside its parent

## The problem

Until now [a forked child was only played](fork-without-forking.md) by the thread that had called `fork`, with the whole job stopped, until it called `execve`
or ended. One that waited for its parent halted the job after 20 seconds. That ruled out the watchdogs that licensed programs keep, and PyInstaller's one-file
programs, whose child waits for its parent before it calls `execve`. Of 1,170 of the Linux Test Project's POSIX tests that pass natively, 106 failed, and 61 of those halted.

Four things were wanted at once. Both processes must run. Checkpoints and recoveries must go on, since a watchdog lives as long as a four-day job. The heap may be
larger than any machine. And `fork` followed by `execve` must stay cheap.

## Options

Only the last was built. The others were reasoned about, so they have no figures.

1. **Copy the memory into a native process on the launching machine.** The child would be fast, and the kernel would do all the rest. But no checkpoint could hold
   it. After a rollback it would remember heartbeats that its parent had not yet sent, and after a requeue it would be gone, with the parent writing to a broken pipe.
   It could not share memory with the job either.
2. **Let parent and child take turns in the one address space**, exchanging the pages in which they differ. Each heartbeat would stop a thousand threads, and
   the difference grows to be the whole heap.
3. **A second distributed address space, with copy-on-write.** This is the only way to make the fork itself cheap. Every node would have to keep the old content
   of each page at the parent's first store, and the directory, eviction and checkpoints would all have to know of two spaces. That is a second pager, for children that nearly always
   start while the program is small.
4. **Keep the child's memory inside the job's, at other addresses, and run only its instructions elsewhere.**

## The design

The job's memory is already spread, evicted, checkpointed and restored, whatever is in it. So the child's memory is simply more of it: for each of the child's regions there is a
mapping in the job, which the program cannot see, and a table says which belongs to which. The child's threads are ordinary threads of the job, and the origin already kept
descriptors and signals for each process. The launcher, the protocols and the checkpoint's code did not change at all.

Only one thing cannot happen in a worker: the child's instructions use the parent's addresses, and expect other bytes there. So a small process, the *runner*, executes them. A child's
thread hands it its registers, and gets them back at the next system call, page fault or 4 ms of computing. The runner's pages are only a cache, which each thread empties before it
stops for a checkpoint. If a runner is killed, its worker exits, and the job recovers as from the loss of any node.

**When to copy.** A child is still played at first, because that copies nothing. It is *separated* at the first call that could show it that its parent is stopped, such as a sleep or a `poll`, or at a change to its
mappings that cannot be undone. A blocking `read` or a spin cannot be told from work, so there is also a deadline. It is about the time that the copy would take, which is the usual answer to
renting or buying: waiting first at most doubles the cost, and a large program's child has minutes in which to reach `execve`. The stand-in used to lie to the child about `munmap`, `mprotect` and `brk`,
to keep `malloc` from changing the parent's mappings. Those changes are now made, and undone.

**Shared memory.** The runner cannot keep a shared page, because the job's threads store to it. Pinning the page would hold off other nodes, but not the threads of this one. So the runner is lent a copy for a single instruction,
and the worker compares the copy afterwards. A load took effect when the copy was made. A store takes effect by a compare-and-swap of the word that changed, and if that fails the instruction
is run again. This needs no knowledge of the instruction, except to refuse atomic ones that are wider than a word. Futexes needed nothing new, since a child's futex is the word where it is kept.

## Figures

On half of a shared host, with a load average of 14 to 57 on its 32 cores, and four local nodes. Milliseconds for `fork`, a `malloc`, `execve` of `/bin/true` and `wait`, as the mean of 30. Old and new
were run in turn, three times each.

| Heap | Native (one run) | Before | After |
|--:|--:|--:|--:|
| 8 MiB | 1.6 | 4.5, 6.3, 6.5 | 5.2, 5.3, 5.8 |
| 2 GiB | 150 | 7.8, 11.3, 15.6 | 6.8, 8.2, 8.7 |
| 16 GiB | 916 | 12.5, 13.9, 14.6 | 18.0, 18.7, 19.3 |

Nothing is copied in any of these. The last row is worse than before. Those two builds also differ in other work, so it was run again with the commits just before and after this change, which gave
12.3, 19.1 and 20.7 against 19.8, 22.6 and 24.9. So there may be a few milliseconds in it, which the load did not let us tell apart or explain. A heap of 240 GB was not tried.

Single runs of a child that stays:

| | Native | Four nodes |
|---|--:|--:|
| Separating an 8 MiB program | | 14 ms |
| Separating 2 GiB, on nodes of 1.5 GiB | 47 ms | 6.4 s |
| The child reads a word of each of those pages | 0.4 s | 14 s |
| A loop of arithmetic | 203 ms | 224 and 265 ms |
| `getppid` | 0.1 µs | 81 and 88 µs |
| A store to shared memory | | 264 µs |

The POSIX tests went from 1,064 to 1,167 of 1,170, and glibc's own from 303 to 328 when spread, some of that through sockets. [The page of results](../../docs/third-party.md) has the rest.

## Wrong guesses

**We thought that addresses were plentiful.** The first version mapped room for each of the child's regions, whole. Our allocator reserves 8 TiB, so the first child of any program that had called
`malloc` found no room. Our own watchdog had passed every mode, because it allocates nothing before it forks. Room for zeroes is now made a GiB at a time, where something has been touched.

**Twice, undoing the stand-in damaged the snapshot.** A child that maps something and unmaps it again leaves a hole, and the snapshot was put in that hole. First the stand-in's list of its own mappings unmapped part of the snapshot.
When that was mended, the log of its stores wrote old bytes over the snapshot instead. The second showed in one of 1,171 conformance tests, when load had let the deadline fall in the middle of a `realloc`. Both
now leave alone whatever is not the program's own.

**We stopped the children for each fork**, as every other thread is. A test that forks some 200 children, over and over, had not ended after 300 s, since each fork emptied every runner's cache. They have memory of their own, and need not stop.
It then took 51 s, against 6 s natively, though the host's load also differed.

## What came with it

- **`SIGSTOP`** is an answer to a thread's request for its signals: it sleeps until it is poked again. The origin remembers which threads it has told, so one that misses `SIGCONT` while it migrates is poked when it arrives.
- **Timers on CPU clocks** run at the origin, which cannot read those clocks. It asks a thread for a reading at the earliest moment at which the timer could be due. So they may be late, but are never early.
- **A timer's signal could miss its unblocking.** One POSIX test sleeps exactly as long as its timer, unblocks the signal and expects it at once. It failed in a tenth to a third of its runs, depending on the load, since the poke was still on its way. A thread now remembers when the last timer that it set with a delay is due, and asks the origin before it changes its mask after that. It then passed 400 times of 400.
- **Priority-inheritance mutexes** are built on plain futexes, since all threads have one priority.
- **A `timerfd`** is a real one, with its setting on the job clock kept beside it. The kernel's own account of a timer cannot be read at one instant, so a checkpoint made from that could count an expiry twice.
- **System V semaphores** are the origin's and not the machine's. The machine's could be seen by other programs, but no rollback could undo them, and a requeue would lose them. A program that uses a key is told.
