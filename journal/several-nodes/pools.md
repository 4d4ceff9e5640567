# A pool with a queue for each thread

## The problem

In racon's pool an idle worker tries the lock of every queue in turn, and only then sleeps on its own. On 32 machines, with 1,024 queues, racon kept 10 to 40 of 256 cores busy.
Natively such a *sweep* should take about 20 us. Here it took a miss for each page or part.

Unless they say otherwise, figures are single runs on four cores of a busy host, with nodes of one core, `--placement spread`, and a link of 1 or 2 ms. racon had 1 Mb of 2 kb reads.

## What each change gains

| Change | Measured by | Before | After |
|---|---|--:|--:|
| The host notices a sweep. Its pages stay whole on node 0, and one visit tries 128 locks | racon, 256 threads on 4 nodes, s | 38.8 | 38.4 |
| Words that are used once, such as a task's count of references, are fetched | Visits in a racon run; the second had 64 threads | 75,000 | 36,000 |
| The interpreter checks code once in a batch, and finds pages without hashing | Sweeping visits a second | 1,550 | 3,100 |
| A wake inside a visit counts towards a lull | racon's alignments, 64 threads on 8 nodes, s | 55.9 | 20.7 |
| Unchanged stretches of a sweep are replayed | `idioms last-queue 1024`, tasks a second | 1,230 | 4,120 |
| Long sweeps get a fifth of a busy host's turns, since some threads starved | The same | 4,120 | **3,590** |
| A visitor sends only the lines around its stack pointer | Bytes of pages and vectors in racon's mean visit | 4,260 | 3,100 |

On a quiet host of 32 cores, as 8 nodes of 4, three runs each in turn, `last-queue` went from 1,919, 2,340 and 2,705 tasks a second at `8a4011b0` to 5,520, 5,675 and 6,240 at `a8d574a3`.
Some threads still wait 5 s in both.

On 32 machines, with all other changes up to `b43d731d`, racon's alignments took 88 s in one run. Before, they had not ended after 224 s.

## What we got wrong

**We thought that the sweeps at the start were the trouble.** Serving them gained nothing by itself, as the first row shows. Two other things mattered.

*The producer had lost its lull.* Its `notify_one` now ran inside a visit, where nobody counted the wake. It then handed out about 150 tasks a second.

*The tail.* With sweeps served, racon on 32 machines got going, and then kept about five cores useful for two minutes, with nearly all threads at `pthread_mutex_trylock`.
Our explanation is by arithmetic. Once few queues have tasks left, each task costs a sweep of about 500 empty ones. At 2.5 us a lock that is 800 tasks a second, or four cores' work.

## Replaying a sweep

| Option | Verdict |
|---|---|
| Fetch the pages to the sweeper | [Tried before](teams.md). A thousand sweepers keep 44 pages on tour |
| Make a failed `trylock` of each empty queue | It changes what the program sees |
| Compile the visitor's code | Reasoned only. It would serve first sweeps too, but needs a second exact engine, with an undo log |
| **Remember what a stretch of the sweep used, and skip it while that is unchanged** | Built. It is exact, whatever the code means |

Loads from the page tables are all made again in order, since another thread may store there between two of them. They are about half of a replay's time.

## What is left

- A thread's first sweep over a stretch is interpreted: about 3 s for a thousand threads, at the end of each phase.
- A stretch is compared with every register that it touches, even one that is only pushed and popped. The first version of `last-queue` kept a clock reading in such a register, and nothing was replayed.
  racon's loop has no such register, so we rewrote the idiom to be like it. A pool that counts its tasks in one would gain nothing. The cure is to follow values that are only moved.
- All of racon's tasks are taken on node 0, by one core at a time.
- The `queues` idiom times a second round, whose producer starts while the workers are still sweeping. It gave 0.2 tasks a round trip before the change to lulls, and was not run again.
