# The main job in miniature

`scripts/campaign-miniature` ran on 10 cores of a host whose load was 50 to 250, so its times say little.

| Code | MiB a node | Largest heap | Result |
|---|--:|--:|---|
| 455349fc, with the fix for nearly full clusters | 384, old sizes | over 100% | "Out of memory" after 385 s. 455349fc itself was as full when it was stopped, at 226 s |
| Before d78d70e9 | 384 | 57% | Holds. The longest pause was 271 ms |
| Before d78d70e9 | 448 | 71% | The native answer, but a second worker was killed with SIGKILL |
| Before d78d70e9 | 768 | not known | It committed and recovered, and was stopped unfinished after 12 minutes |
| d7306070 | 448 | 63% | Holds. A checkpoint took 34 s with a pause of 248 ms, and the job 227 s |
| 1239bee8 | 624, and 80% before any table | near 99%, by arithmetic | It committed and recovered. Then it crawled with every node full, and was stopped after 8 minutes |
| 1239bee8 | 672 | 92% | Holds. A checkpoint took 87 s with a pause of 302 ms, and the job 848 s |

**The halt was right, and the script was wrong.** It meant to ask for 80% of the cluster. But `scripts/bench-capacity` took the stand-in to have 8,192 partitions, and so small an input has 2,048.
Each thread's table is then four times as large. Natively, with our allocator, the same input had 3.38 GB allocated at once, and the cluster had 3.22. Whether it fitted depended on how many threads
counted at once. The input was then sized so that the heap is 80% if all do, but it reached only 63 to 71%. Now it is 74% before any table and 92% with all, on nodes of 672 MiB,
and the script checks that it reached 80%.

**The second kill** came in the second in which another run of the script ended. That one's last act was to kill its daemons by number, among them the one that it had destroyed minutes before,
whose number had most likely been reused. It no longer does.

**The runtime's own memory** was 1.1 GB over the eight nodes, where `bench-capacity` prints 335 MB. That figure is a target, and nothing is reserved by it. Each worker saw all 32 cores
of the host, and so had 32 `malloc` arenas, of 3 to 11 MB each. Sampled every ten seconds for eight minutes with full nodes, a worker took 93 to 186 MiB beyond its pages, and up to 30 MiB of page tables.
Under Slurm it is left 15% of the grant, and at least 512 MiB of a grant of 1 GiB or more. Page tables are the larger danger: a node that touches all of a heap of 240 GB has 470 MB of them.

**It was not seen to level off under constant eviction.** In the last run of the table the mean rose from 96 to 199 MiB in eleven minutes, and by 4 MiB a minute at the end. The largest was 271.
A small job shows the same: 128 threads that pass slices of 200 MiB round four nodes of 64 MiB gain 3 to 5 MiB a minute on each, for the four minutes that we watched.
It is in `malloc`'s arenas, also with two of them, and with low thresholds for `mmap` and trimming. Whether it is a leak, or buffers that reach their largest size slowly, is **not known**.
If it went on, it would be 2.4 GB in ten hours. A run of an hour would tell. [The long run](ninety-minutes.md) was flat.
