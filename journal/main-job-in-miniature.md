# The main job in miniature

`scripts/campaign-miniature` ran on 10 cores of a host whose load was 50 to 250, so its times say little.

| Code | MiB a node | Largest heap | Result |
|---|--:|--:|---|
| 455349fc, with the fix for nearly full clusters | 384, old sizes | over 100% | "Out of memory" after 385 s. 455349fc itself was as full when it was stopped, at 226 s |
| Before d78d70e9 | 384 | 57% | Holds. The longest pause was 271 ms |
| Before d78d70e9 | 448 | 71% | The native answer, but a second worker was killed with SIGKILL |
| Before d78d70e9 | 768 | not known | It committed and recovered, and was stopped unfinished after 12 minutes |
| d7306070 | 448 | 63% | Holds. A checkpoint took 34 s with a pause of 248 ms, and the job 227 s |

**The halt was right, and the script was wrong.** It meant to ask for 80% of the cluster. But `scripts/bench-capacity` took the stand-in to have 8,192 partitions, and so small an input has 2,048.
Each thread's table is then four times as large. Natively, with our allocator, the same input had 3.38 GB allocated at once, and the cluster had 3.22. Whether it fitted depended on how many threads
counted at once. The input is now sized so that the heap is 80% if all do. It reached 63 to 71%, and copies filled the nodes to over 90%. Nodes now have 448 MiB,
the least at which over half of the cluster is taken whatever the threads do.

**The second kill** came in the second in which another run of the script ended. That one's last act was to kill its daemons by number, among them the one that it had destroyed minutes before,
whose number had most likely been reused. It no longer does.

**Not explained.** The runtime's own memory was 1.1 GB over the eight nodes, where `bench-capacity` prints an allowance of 335 MB.
