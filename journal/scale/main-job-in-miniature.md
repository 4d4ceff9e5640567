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

**It grows under constant eviction, but we found no leak.** In the last run of the table the mean rose from 96 to 199 MiB in eleven minutes, and by 4 MiB a minute at the end. The largest was 271.
We then preloaded a `malloc` that counts live blocks by size and by caller, on four nodes. Three things grow, each towards a bound:

| What | Seen | Bound |
|---|---|---|
| The interpreters that run ahead | Up to 98 MiB on a worker after a minute of the stand-in | One for each core, as large as its longest run made it. Over half was [saved guesses, now capped](../bugs/runahead-keeps-every-guess.md). The rest is a few MiB each |
| `Splitting`'s copies of costly pages | 9 MiB after twelve minutes of the small job below | 32 pages in each of 128 shards: 16 MiB |
| Free room in `malloc`'s arenas | With eight arenas, 27 MiB after three minutes and 30 after eleven | Not proved. Each arena stays as large as it ever was |

The small job has 128 threads that pass slices of 200 MiB round four nodes of 64 MiB. At minutes 1, 4, 7 and 11 a worker's `malloc` had 52, 60, 64 and 68 MiB from the kernel, on average.
455349fc had 52, 62 and 65 at the first three. With every node full and crawling, the stand-in's workers did not gain 1 MiB in 100 s, once the guesses were capped.
In a minute of ordinary running they still reached 110 to 161 MiB, with 70 to 94 in use. The miniature has not been run since, and no run that evicts has been watched for an hour. [The long run](../proof/ninety-minutes.md) was flat.

**A review of the script's new sizes** (a4c62fac, 1aada5f8, f1836d5b), by someone who did not write them, found it stricter than before. Threads, nodes, links, disks, the 5 s and the check of the answer are the same,
and a run whose heap never reached 80% can no longer pass. That check came before those of lost nodes and of the pause, so it could turn a failure into "says nothing". It now comes last.
One gap is left, as it was before. The 80% is the job's peak, and the checkpoint is asked for as counting begins, when only 74% is certain. So the script does not show that the *saved* heap was 80%.
