# What a thousand brief threads cost a gathered job

On the machines, hifiasm with 1,024 threads took 166 s to count its k-mers, gathered, against 100 s natively with 8 threads. Each batch makes and joins a whole team.

On three cores, with a genome of 10 Mb, up to the end of the first index. That makes about 80,000 threads.

| | Seconds |
|---|--:|
| Native, 3 threads | 15.5 |
| Native, 1,024 | 21.5, 22.2 |
| One node, 1,024 | 26.8, 26.2 |

So over half of the loss is the program's own. Ours is 14 s of CPU time. The largest part is four calls to the origin for each thread; filling and discarding stacks come next.

A new thread asked for its affinity. It is now told with its id, unless it is pinned or starts on another node. In a loop that makes and joins 1,024 empty threads, one took 83 to 85 us before, 68 to 74 after,
and 37 to 41 natively, in three runs each. hifiasm was not timed again.

**Not built:** merging `ThreadGone` into `ExitThread`. `execve` waits for the former, and without it an exiting thread could clear its id in the new program's memory.
