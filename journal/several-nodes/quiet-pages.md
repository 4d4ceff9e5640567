# Quiet pages go ahead, and a collector that stayed behind

**Quiet pages have since been deleted.** The last commit that has them is 4890b782. They cost hifiasm 8% and doubled its traffic, and from then on ran only from 2 GiB, where they were never timed.
They also went ahead during a recovery, [past a node's budget](../bugs/recovery-copies-quiet-pages-beside-a-trustee.md). What a large serial load loses without them has not been measured.

**The problem.** Copying began only when threads missed, though the links had been idle for all of a serial load. And racon's first thread missed 1.5 times for each result.

*Quiet* figures are from 32 AMD EPYC cores as four nodes of 8, with 32 threads: three runs in turn, of one build with switches. *Busy* ones are single runs on four cores of a loaded host.
A slow link is 1 ms and 160 MB/s. Every run that ended gave the same answer as the native one, or as its fellows. On 32 machines it was not timed apart. Canu's overlapper still copied its index for 20 s there once its team had begun, probably since that is written all over until then.

## Finding quiet pages

| Option | Why, or why not |
|---|---|
| Write-protect extents, and see which stay so | An earlier prototype. Its faults took minimap2's indexing from 6.4 to 13.8 s, until they had a budget. They split huge frames too |
| **Compare an extent's sum at two looks** | It takes only an idle core's time, and no step of the protocol |
| *Dormant* copies, which node 0 overwrites without waiting | Not built. In that prototype they saved an eighth, and they are a new state to prove |
| Send while a crowd is gathered, or from every node | Not built. Bins are quiet too, and each node needs only its share of them |

So the copies are ordinary ones. A gathering already leaves those of extents that a node has only read.

| Busy, two nodes of 2 cores, slow link; seconds | Without | With |
|---|--:|--:|
| A team reads at random a table of 400 MiB that took 3 s to build | 4.4 | 1.4, and now 2.1 |
| The table is instead rewritten in order; at random, by two threads | 0.05; 0.07 | 0.20; 0.17 |

Those are from the first version, `8d983528`, which looked again after 50 ms and had no rest. **It cost hifiasm 8%:** its buffers were quiet for a moment, and then freed.
Now the looks are 0.5 s apart, and each extent that comes back puts off all sending by 33 times its cost.

| Quiet; seconds | Native | Without | First version | Now |
|---|--:|--:|--:|--:|
| racon, 4 Mb | 7.6 | 13.7, 11.9, 12.3 | 14.3, 11.2, 12.8 | |
| `minimap2 -c`, 8 Mb | 8.1 | 9.8, 9.9, 9.5 | 9.3, 10.2, 9.6 | |
| hifiasm, 1.5 Mb | 7.3 | 17.9, 17.6, 17.3 | 19.9, 18.8, 19.0 | 19.2, 17.9, 17.9, on another host and a later commit |
| Its GB moved | | 1.9 | 8.5 to 9.2 | 2.9 to 5.0 |
| racon, 2 Mb, slow link | 4.1 | 11.4\*, 8.9, 8.2 | | 9.7, 8.7, 8.4 |
| `minimap2 -c`, 6 Mb, slow link | 6.4 | 11.5\*, 9.0, 10.5 | | 9.6, 9.1, 8.8 |

The host took 31 CPU-seconds from the runs with a star. minimap2's and hifiasm's runs with pages going ahead had the collector's lag too, which is not meant for them.

**So it gains on one real program, and the rule asks for two.** It stays for now because these loads last under 1.5 s, where racon's takes 50 s on machines. Take it out if it gains nothing there.

## What made real programs slower

On four nodes of 8 cores, `ba45cdd8` took about 4% longer than `b4c7a0cb` for racon, minimap2 and SKESA. A scratch build had a switch for each suspect. Each cell is three runs in turn, in seconds.

| | Pages go ahead | They do not |
|---|--:|--:|
| A host with much stolen time: SKESA, 1 Mb | 26.4, 21.7, 23.7 | 24.4, 21.4, 22.1 |
| Its thousands of pages moved; `b4c7a0cb` moved 308 to 358 | 757 to 805 | 288 to 344 |
| `minimap2 -c`, 8 Mb | 18.3, 15.1, 15.8 | 17.7, 16.2, 16.6 |
| Its thousands of pages; `b4c7a0cb` moved 272 to 351 | 575 to 595 | 235 to 360 |
| A quiet host, slow link: SKESA, 500 kb | 12.5, 11.0, 12.0 | 9.9, 10.3, 11.0 |
| `minimap2 -c`, 6 Mb | 8.7, 9.0, 8.2 | 8.7, 8.7, 9.5 |
| racon, 3 Mb | 17.1, 15.8, 14.1 | 18.2, 16.0, 17.9 |

**With such heaps it doubles the traffic, and loses as much as it gains.** So pages now go ahead only from a heap of 2 GiB, or an eighth of a smaller node. Larger heaps have still not been timed with and without.

| Also without; a quiet host, loopback | racon, 3 Mb | `minimap2 -c`, 6 Mb |
|---|--:|--:|
| Nothing | 10.2, 10.4, 9.7 | 7.4, 7.0, 7.6 |
| Gaps on links, by a bound from the shortest round trip (`6d4e254d`, taken out) | 10.7, 10.1, 10.3 | 7.4, 7.2, 7.2 |
| And bins | 10.3, 10.6, 10.1 | 7.2, 8.4, 6.9 |
| And loose threads, joins of followed arrays, the judge of batches, and splits kept for visits | 9.7, 10.5, 9.8 | 7.8, 7.1, 7.0 |

None of those shows. Readers, the door, even shares, sums of kept pages, relayed frees and reads in place had no switch.

With stolen time racon was gathered for good in its last phase in four runs of six, and took 28 to 30 s for 18. That happened in no run of three with all of those off, nor of `b4c7a0cb`. **A wrong guess** was that gaps did it, by taking a wait
for a core for a queue. With a sixth of each core taken in bursts, it took 18.7, 17.9 and 20.9 s; with the bound 24.8, 21.6 and 14.5; without bins 16.7, 13.0 and 15.3; without loose threads 16.1, 18.3 and 20.7;
and without the last three 21.9, 14.1 and 14.4. So bins are the next suspect, on three runs.

At full size and with the new limit, racon took 27.0, 25.8 and 21.7 s, minimap2 24.4, 27.2 and 24.1, and SKESA 37.3, 39.9 and 34.4. Natively on all 32 cores they took 14.6, 16.2 and 15.5.
The release was not run on that host. Start and exit add only 0.1 to 0.3 s. racon's first trial still fails in most runs, and SKESA's in all, for about a second each.

### Against the release, in turn

Seconds on four nodes of 8 cores, with default options. The left half has the inputs and method of [Speed](../../docs/speed.md), with the two commits run alternately, and all 24 answers were the native ones.
The right half is the range of an earlier comparison on another day.

| | `b4c7a0cb` | `2e5fd2d8` | Change in the median | Earlier: `b4c7a0cb` | Earlier: `ba45cdd8` |
|---|--:|--:|--:|--:|--:|
| racon | 22.5, 22.9, 22.3 | **25.3, 24.7, 31.1** | **+13%** | 22.0 to 24.4 | 24.0 to 26.0 |
| `minimap2 -c` | 22.6, 25.7, 23.1 | 25.0, 24.9, 24.2 | +8% | 22.6 to 25.6 | 23.2 to 26.2 |
| SKESA | 43.1, 44.9, 43.6 | 39.4, 40.2, 41.9 | -8% | 33.8 to 37.6 | 36.3 to 38.6 |
| bowtie2 | 60.3, 64.2, 67.6 | 59.0, 57.0, 58.3 | -9% | | |

**racon is still slower than the release, in every run, and we do not know why.** minimap2's ranges overlap, but it was behind on both days. SKESA and bowtie2 are faster in every run. hifiasm was not run.
In the round with racon's 31.1 s, the cores waited 15 s for their host, against 3 s in that commit's other two. The release's round with 12 s of that shows no such loss for racon. Next: record racon's placements with and without bins.

To save time, the four native runs on 8 cores were made at once, on cores of their own. They took 27% longer than [those of 0.3.0's table](earlier-speeds.md#release-030) or a little more, and SKESA 59%, with another seed and on another day.
On all 32 cores they took only 1 to 12% longer, and SKESA 30%. So the higher speed-ups over 8 cores come mostly from a slower baseline, against which the release has 2.4, 2.6, 1.5 and 1.0.

## The collector's lag: taken out

In `8a4ecc27`, a first thread that was woken a dozen times in a row, kept missing and woke nobody slept on for 0.3 s. That was a `Trial`, which ended if the job slowed down.

| racon | Without | With |
|---|--:|--:|
| Busy, two nodes of 2 cores, slow link, a prototype: seconds; misses | 18.8; 17,600 | 15.6; 8,600 |
| Quiet, 4 Mb | 14.3, 11.2, 12.8 | 12.8, 12.6, 12.3 |
| Quiet, 2 Mb, slow link | 9.7, 8.7, 8.4 | 9.5, 9.5, 8.0 |

With 32 threads it did sleep, for about half of the run, and missed 3,000 to 4,000 times of the job's 50,000. But the job's misses did not fall.
Our guess is that a collector of 32 workers is mostly behind them anyway, and that the workers take each other's pages.

## Wrong guesses

- That four threads show what 32 do. They gave the lag a sixth of racon's time. They also make minimap2's arrays of results bounce, probably since its threads' elements then lie too close for strides.
- That a gathered team would need gleaning to have its pages back. It took 166 misses with that, and 169 without.

## Next

- A collector of 256 cores needs results in bulk, and no lag.
