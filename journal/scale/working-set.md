# A thread's working set follows it

## The problem

[One fault trial failed](../proof/checking-the-new-pager.md#the-check-repeated-on-the-last-commit): Python with SQLite, moved every 20 ms while pages were split at random, took 77 s
to write its first line. The campaign had been made to leave that combination out.

**We had blamed the splitting**, at eight bytes to a miss. But on a loaded host Python took 11 s and more to start with migration alone, where it needs a quarter of a second.
The trace showed the same few hundred pages being missed for a store on every node in turn. The interpreter writes reference counts all over its heap, so after each move it
fetches those pages one at a time. When that takes longer than the time between moves, it hardly gets past them. Splitting only made each page dearer, which took it over that edge on a quiet host too.
The prefetcher did not help, because a page that keeps coming back looks fought over, and such pages are never fetched on a guess.

## The options

| Option | Verdict |
|---|---|
| Leave a thread alone for longer after each random move | Rejected. It changes the test, and a real move would cost as much as before |
| Send every written page after the thread | Reasoned only. A large heap would follow each move |
| Have every migrating thread carry a list of its pages | Reasoned only. A thread that adds to a shared table would drag 4 MiB of other threads' pages with it, and a thousand threads move at once |
| **The same, but only for the last thread to leave a node** | Chosen. No thread there can be using the pages |

A thread remembers the last 1,024 pages that it waited to write. If it was alone, the node that it leaves forgets what it had learnt about those extents, and the next node asks for all the pages at once.
The list goes on with the thread, since pages that arrive in time are not missed again.

## What it gave

All of this is from a shared host with a load of 30 to 45.

| | Before | After |
|---|--:|--:|
| Python's start, moved every 20 ms | 11.0 s, and once stopped at 12 | 1.2 and 0.9 s |
| The same with random splits | stopped at 12 s, twice | 8.0 and 6.6 s |
| Misses for each move of a thread that adds to 200 pages | 192 | 11 and 12 |
| SQLite under kills and losses of power, seed 31, with both modes forced on in every trial | 2 of 3 trials failed; one stall of 86.5 s | 0 of 6 failed; 47 faults; the longest stall 13.0 s |

The list of faults in the original trial had not been written down, so the last row stands in for it. The campaign deals the combination again.

With random splits it is still slow. Parts do not follow the thread, and each node must translate the interpreter for itself.
