# Making threads without waiting for the origin

## The problem

hifiasm and minimap2 make a team for each batch, so with 1,024 threads they make a million. Each cost [three calls to the origin](brief-threads.md): one in `clone`, and two at its exit.
The first is on the path of the one thread that makes the team. On busy cores it also costs that thread its core.

## The options

| Option | Outcome |
|---|---|
| Keep an ended thread's id on the node, and tell the origin nothing | A prototype: 67 µs to 27 for each thread. But `/proc`, `tgkill`, `execve` and checkpoints all saw threads that had gone |
| Have the new thread register itself | Reasoned about only. A listing just after `pthread_create` would miss it |
| Deal ids to every node, and have the origin recall all deals before a call that could show a thread | Reasoned about only. The origin would have to wait in calls that never do, and any `open` may be of `/proc`. Large teams of brief threads stay gathered anyway |
| **Deal ids to node 0 while it has all threads, and report before any other call** | Chosen |

With all threads on one node, whoever can know of a birth makes its calls through that node. So the node needs no recall: it only has to report first.
A report repeats all that has not been acknowledged, and the origin skips what it has heard. So no thread waits for another's report.

The main thread is the witness. A deal needs it alive, and its exit ends the deal, so no exit under a deal is the last. It stops at every checkpoint, and a stop reports.
There is no deal while a signal is pending, a timer is set, a thread is pinned or a forked child has not called `execve`, since a new thread would have to be told of those.

## What it gains

Making and joining 1,024 empty threads took 75 µs for each before, and takes 24. Natively it takes 38. That is one run each, on four busy cores.
With 1,024 threads on 8 quiet cores, hifiasm went from 11.1 s to 9.4. minimap2's index did not gain. [The table](gathered.md) has every run.

## Wrong guesses

- We first let any call on the table end a deal, and so did the exits of threads that were made before it. A busy program would never have got one.
- We meant to report only before calls. But `tessellate status` then lacks the last threads of a team that computes for hours, so a thread of the node reports after 10 ms.

## Next

A program that has set a timer, as a watchdog does, gets no deal. It would be enough to deal only until the timer is due.
