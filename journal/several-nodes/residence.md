# How long a contended page stays

## The problem

A page that leaves as soon as another node asks for it can go to and fro with no work done. The first version had grown five mechanisms against
that: holds that doubled, *grips* that stopped a hold's clock while its thread waited for another page, holds that threads inherited through a futex, holds for locked
mutexes, and time that was "excused" from all of those. They were pins with deadlines, so they broke the protocol's rule against deadlock, and liveness rested on a
timer thread that the simulator never ran. [The trace](../memory/why-misses-are-slow.md) then showed that they were also most of the time that real programs spent in misses.

## The design

**A hold is no longer a pin.** When a recall arrives, the protocol asks policy how much longer to keep the page, and sets a timer. It asks again when the timer expires,
and stops asking after 100 ms. A hold therefore waits for nothing but the clock, and costs nothing unless another node is waiting. The simulator runs this code under a
policy that sometimes never lets go, and the model checker under one that always holds. Three seeded bugs guard it.

**Policy has one rule.** A page stays for its minimum residence after a thread resumes with it, and after that only while a thread here has a mutex in it locked. The residence
doubles if the page was still in use when it left, and halves otherwise. A read-only copy gets an eighth of it, since all readers keep the one writer waiting together.

We kept two things about mutexes from [before](lock-convoys.md): a wake prefers waiters on its own node, and if there are none, it wakes all the others at once.

## What "still in use" means

At first it meant that the page was missed within 150 us of leaving. That failed on racon, on four machines about 2 ms apart. Its main thread submits thousands of tasks
to a pool, and for each it writes a queue, a task, a vector and its own stack. Natively that takes milliseconds. Spread, the workers are all idle, so they take each of those
pages as soon as it is written, and the main thread loses one while it waits for the next. It never missed any page *at once*, so none ever stayed. It spent 24.0 of 25 s in 9,000
misses, and the workers stayed idle, which kept it that way.

The general cause is that the time was the wall clock's, where it should have been the thread's. Now a thread remembers its last 16 misses. If it comes back to one of those
pages, having done no work between misses since the page left, then the page was still in use. A thread that touches a large table at random seldom comes back so soon, and earns nothing.

| racon, 32 threads, four machines, `--placement spread`, pages never split | Seconds |
|---|--:|
| By the wall clock, at most 10 ms | stopped at 25, with the main thread still submitting |
| By the thread's own time, at most 30 ms | 23.6, 33.6, 34.2, and one run stopped at 60 |
| The same, and a residence ends when all its threads sleep | stopped at 35, twice |
| Native, on one of those machines | 12.0 |

So it helps, and is far from enough on that network. Workers that scan the pool's queues earn long residences too, and two nodes can then each hold a page that the other
needs until a timer ends it. The third row was my guess at a cure. It was worse, I did not find out why, and it was not kept.

## The longest residence

On one host, with four nodes of 8 cores, we tried two limits on 32 threads that fight over one mutex. These are millions of operations a second, in runs of 1 s.

| The old holds | At most 10 ms | At most 2 ms |
|--:|--:|--:|
| 58.3, 66.1, 67.4 | 46.9, 49.6, 46.8 | 53.8, 49.2, 48.3 |

The limit hardly matters there, and the simpler rule costs a quarter of that benchmark. We chose 30 ms so that a thread
can gather five or six pages on a slow network. A falsely shared page no longer depends on it, since such a page is now split.
