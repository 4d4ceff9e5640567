# Earlier speeds on one host

[Speed](../../docs/speed.md) gives one table at one commit. These figures are from several earlier ones. [The whole table](the-whole-table.md) has runs of ten seconds, and
[the scorecard](scorecard.md) those over a slow link. [results/speed.tsv](../../results/speed.tsv) has still earlier runs, each with its genome and options, and a commit in place of the binary's path.

## Release 0.3.0

`b4c7a0cb`, with default options, on one quiet host of 32 cores. A time on four nodes is the median of three runs, and a native time is of one.
hifiasm ran as `hifiasm -o o -f0 -t T h.long.fa`, after `simreads -o h -g 6m -c 0 -C 30 -L 15k -E 2000`.

| Program | Native on 8 cores, s | Native on 32, s | Four nodes, s | Speed-up over 8 cores | Share of the speed on 32 |
|---|--:|--:|--:|--:|--:|
| racon | 42.0 | 14.2 | 22.9 | 1.8 | 62% |
| `minimap2 -c` | 47.3 | 17.8 | 26.1 | 1.8 | 68% |
| hifiasm | 52.0 | 21.5 | 44.3 | 1.2 | 49% |
| SKESA | 42.0 | 17.1 | 36.5 | 1.2 | 47% |
| bowtie2 | 52.6 | 18.2 | 63.8 | 0.8 | 29% |

## Runs of about a minute

| Program | Genome | Commit | Native on 8 cores, s | Four nodes, s | Speed-up | With `--link-delay 200us` |
|---|--:|---|--:|--:|--:|--:|
| racon | 8 Mb | `420e2316` | 44.8 | 27.0, 28.4 | 1.6 | 1.8 |
| `minimap2 -c` | 20 Mb | `420e2316` | 46.9 | 24.2, 27.5 | 1.7 to 1.9 | 1.8 |
| SKESA | 3 Mb | `c5daba42` | 55.2 | 49.4 | 1.1 | 1.1 |
| hifiasm | 10 Mb | `c5daba42` | 104.9 | 107.3 | 1.0 | |
| `bowtie2 --very-sensitive-local` | 1 Mb | `420e2316` | 14.9 | 19.1 | 0.8 | 0.8 |

Each run had 32 threads and default options, includes starting the cluster, and gave the native answer. The nodes were pinned cores of one
virtual machine with 32 cores of AMD EPYC. Each native time is of one run, with a thread for each core. On all 32 cores these programs natively gain about 2.5 to 3 times.

The host was busy while hifiasm ran, and during the runs of racon and minimap2 without a delay. Each figure with a delay is of one run.
SKESA [gained more](../scale/figures-before-0.4.0.md#real-programs-on-eight-machines) on eight machines, in a longer run.

## One node of 32 cores

Seconds, one run each, at `c5daba42`. The host was busy, so these are rough.

| Program | Genome | Native | One node |
|---|--:|--:|--:|
| racon | 4 Mb | 7.8 | 11.0 |
| SKESA | 1.5 Mb | 10.9 | 13.9 |
| hifiasm | 3 Mb | 15.4 | 14.0 |
