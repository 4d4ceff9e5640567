# CPU clocks, the pace of checkpoints, and the time to exit

Three costs that are small in a test grow with the job. All figures are from half of a shared host.

## The process's CPU clock

`clock()` and `getrusage()` asked every node at every call. Programs call them in loops, for a time limit or a progress line. The
answer may be a little old, but it must not go back, even when one thread reads it and then tells a thread on another node.

| Option | |
|---|---|
| Each node keeps its last sum for a while | Two nodes then disagree, and time goes back between them. The guest `cpu_time` catches that |
| One node hands out a value, which all use until an agreed time | It never goes back. But it stands still in between, and a program that divides by a short interval divides by zero |
| One node hands out a value and a rate | It runs on while the program sleeps, and then has to wait for the truth |
| **Keep the sum, add the thread's own time, and send the highest answer with every message** | Every answer is a lower bound of the truth, so the highest is one too. The job clock already travels that way |

Only the first and the last were built. A sum is kept for 50 times as long as it took, and for 0.1 s at most. So a program that asks
seldom, such as once after joining its threads, still gets the exact figure and still pays for the round trip. A job on one node always does.

| Microseconds for a call in a loop, three runs | `clock()` before | After | `getrusage()` before | After |
|---|--:|--:|--:|--:|
| One node | 2.0 to 2.8 | 2.8 to 3.9 | 1.9 to 2.7 | 2.7 to 3.8 |
| Four nodes | 26 to 29 | 2.8 to 3.9 | 26 to 32 | 2.1 to 2.9 |
| Sixteen nodes | 95 to 202 | 5.0 to 15 | 88 to 95 | 2.2 to 2.9 |

Natively they take 0.2 and 0.3. Each figure is the mean of 2,000 calls, and those of `clock()` include the first, which opens the connections.

On separate machines about 1 ms apart, a loop of two seconds gave these means for `clock()` and for `getrusage()`: 6.7 and 6.5 microseconds on one node, 5.2 and 5.2 on four, 4.9 and 5.1 on 32, and 6.4 and
5.8 on 1,000 nodes that shared 32 machines. The calls that renew the sum still wait for it. The slowest took 23 ms on 32 nodes and 60 ms on 1,000.

## The pace of checkpoints

The default was one a minute, and the guide told users with large heaps to change it. They will not read that before their first run.

We could have measured what a checkpoint takes from the program: the pause, the faults, the cores and the links. But that cannot be told
from the program's own phases. The time from the stop to the commit is easy to measure, and the job can lose little more than that. So the
job now waits 19 times as long as its last checkpoint took. The usual formula, the square root of twice the cost times the time between
failures, needs a rate of failure that we do not know. For one failure a day and a checkpoint of 100 s it gives 69 minutes, where we give 32.

The minute stays as the least, and an hour is the most. Held output waits as long, unless the origin asks for a checkpoint sooner. This was
only reasoned about. On a large job it proved too cautious, and [was replaced](../scale/checkpoints-of-a-large-heap.md#the-pace).

## The time to exit

A program of 12 GB on four local nodes took 8 s from its last line to its exit. We guessed that the launcher was waiting for a checkpoint
in flight. It was not: an exit abandons one, commits only the held output, and releases it. Tracing the launcher showed two other costs.

| | Measured | At 12 GB, by proportion |
|---|---|--:|
| The kernel frees the workers' memory, as it would natively | 0.10 to 0.14 s for 0.95 GB; 0.37 and 0.80 s for 6 GB | 0.7 to 1.8 s |
| The file system frees the two copies of the checkpoint | 0.25 s for 0.95 GB | 3.1 s |

We did not repeat the run at 12 GB, so 3 s of the 8 are not explained. Deleting two such files at once took 0.25 and 0.24 s, against 0.25 and
0.27 s in turn, so we did not make it parallel. Only leaving a process behind would hide it, and a scheduler kills those. It stays as it is.
The output is released before the stores are emptied, and stores on the nodes' own disks are emptied all at once, with a wait of 2 s at most.

Later we did run 11.5 GB of the stand-in on four nodes of one virtual machine. With 18 GB in the stores, the exit came 1.0, 1.5 and 1.6 s after the last line, and with 1.5 GB in them 0.3 and 0.4 s.
Natively it took 0.16 s. With 56 GB on eight machines it took 1 to 2 s. So we could not make the 8 s happen again, and changed nothing. The time follows the size of the stores, and a file system that frees
blocks slowly is our best guess for it. We do not have the program that showed it.
