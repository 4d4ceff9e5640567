# Teams of threads, and the thread that leads them

**The problem.** minimap2 and hifiasm make and join a team for every loop, and racon hands out its tasks from one thread. Whatever that one thread waits for,
it waits for a thousand times in a row. A team of 1,024 cost 11.6 s on four nodes 2 ms apart, against 0.07 s natively. racon kept 0.4 of 32 cores busy.

All figures are **single runs** on four cores of a busy host, with `--placement spread` unless they say otherwise. Trust only the large ratios.

## Making and joining

The floor is the maker's own work, about 0.25 ms for each thread, plus a few round trips.

| The maker waited for | Trips | Now |
|---|--:|---|
| The home of a new stack's top page | 1 | It asks its authority where the next stacks will go, and claims up to 256 ahead |
| The descriptor of a thread that it joins | 1.5 | The exiting thread offers it |
| The revocation of rights to that stack | 1 | The exiting thread has them revoked, with `LeaveTo` |
| Finding and discarding the stack's pages | 2 | The sweeper does that for all stacks at once, after `munmap` has returned |

The sweeper had been [removed](subtraction.md), when by itself it only halved a join. We built these four together, and did not time each alone.

| | Before | After |
|---|--:|--:|
| `teams 1024`, four nodes 2 ms apart: making; joining | 2.4 s; 9.1 s | 0.3 to 0.6 s; 0.2 to 0.7 s |
| `bench-locks` `create`, threads a round trip: 8 nodes at 4 ms | 0.30 | 2.4 |
| The same on 32 nodes at 16 ms; with `malloc` | | 7.6 and 7.9; 4.5 |
| Joining 512 threads that were spread and then gathered, without and with a hand-back for those | 0.96 s | 0.16 s |
| `teams 1024` on one node, with 256 and with 1,280 spare host threads | 0.33 s | 0.24 s |

A node cannot simply forget its rights and say so, since a grant may be on its way to it. So `LeaveTo` is an ordinary change with revocations.

**8,192 threads still take 6 to 10 s to make**, on 2 to 16 nodes that share four cores. We blamed the search for room, which tried the gap beside every earlier stack.
Mending that gained nothing measurable. The profile is mostly the kernel's locks, probably those of signals.
Each `clone` is still a call to the launcher, which is cheap only on a node 0 that shares its machine.

## OpenMP

libgomp's first thread writes to each member's variables at every parallel region. Misses that are a constant leap apart are now fetched ahead. That was not timed alone.
On 32 nodes at 16 ms, with visits, `openmp` makes 19 operations a round trip, which is no gain on the 21 that we had. On 8 nodes at 8 ms it makes 13, of a possible 23.
What is left there is mostly the splitting and joining of the team's barrier page, and of the first thread's stack.

## A thread that hands out tasks

racon has a queue for each worker, and an idle worker tries the lock of every queue. The producer writes to about twelve pages for a task, and the worker that it wakes takes them away.
So it makes 50 tasks a second, the workers stay idle, and their searches slow it further. Natively it fills all queues before the first worker looks.

| `racon -t 256` on 400 kb, eight nodes 2 ms apart | Until its alignments are done |
|---|--:|
| Before, with or without split pages | over 23 s |
| The producer's pages stay on its node for a burst (commit "Keep a producer's pages on its node for a burst") | over 12 s |
| That, and it asks for whole pages and extents | 10.6 s |
| **A lull:** other threads stop at their next fault or wake-up | 6.7 s |

In a lull, the first 1,200 tasks were handed out in about 0.3 s. Holding pages failed because workers still split the pages that the producer had yet to reach, and took its core.
The `queue` idiom went from 0.33 to 1.1 tasks a round trip on 8 nodes. On 32, with visits, it makes 18.
A split page that a thread sweeps through, record by record, is now joined and stays whole for 20 s.

**racon is still slow.** With 128 threads that input takes 18 s without visits and 23 s with them. We estimate 5 s natively.

- Idle workers still search every queue. Having them fetch those pages, and not visit, gave 19.7 s against 20.9, and took `queue` from 18 to 7.
  That is the reverted commit "Fetch a page of locks that a thread tries in turn".
- The producer collects the first results at a miss each, because the allocator has given each a page.
- With more than four threads for each core, the allocator runs out of such pages for the workers' own records, which are then falsely shared. That cost 9 s with 256 threads.

On 32 machines, 600 of racon's workers then waited to free the main thread's blocks: each that found its inbox full queued to empty it. Now one does, while the others fill a second tray.
That was [not enough](producers.md).

## Freed memory

A stage of a pipeline now takes the heap of an earlier stage, and may keep a 64th of its node's memory in freed pages, once it has needed such pages again.
A prototype that kept up to a 16th took hifiasm's count and first index from 12.2 and 15.0 s to 9.2 and 10.1 s on 12 cores. This version was not timed, and pages do not age.

We also let new threads leave up to 16 MiB of their predecessors' slabs unused. A test of short-lived threads then took 44 MiB, where it allows 32, so we took that back.

Whole runs on one node of four cores are too noisy to show 5%. Two of each, in turn:

| Seconds | Native | Tessellate |
|---|--:|--:|
| hifiasm, 1.5 Mb | 25.7, 26.5 | 30.0, 25.5 |
| racon, 1 Mb | 13.6, 12.4 | 13.2, 13.4 |
| SKESA, 0.5 Mb | 14.4, 16.3 | 15.1, 13.6 |
