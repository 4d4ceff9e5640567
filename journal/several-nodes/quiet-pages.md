# Quiet pages go ahead, and a collector that stayed behind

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

- Time racon and minimap2 on machines, with and without.
- An index that a gathered team finishes goes out only once its readers have been spread. One that a spread team makes does not go ahead at all.
- A collector of 256 cores needs results in bulk, and no lag.
