# The stand-in assembler, and checking real programs' answers

We do not have Larkspur's assembler. We know its shape: pthreads, a graph, 1,024 threads, a 240 GB
heap, about 13 core-hours for each GB and 300 page misses for each CPU-second. The stand-in must have
that shape, be written as its vendor would write for one big machine, and really assemble, so that a
lost store shows as a wrong contig.

All times here are from 8 cores of a 32-core Xeon that was busy with other work; one run each.

## The design

Load, partition, graph, correct; then partition and graph again with a longer k, and contigs. Each
phase is a job on one mutex-and-condvar queue and ends at a barrier. Progress counters sit beside
their mutex and are added to every 256 reads. All memory comes from `malloc`. The alternatives below
were reasoned about, not built.

| Choice | Instead of | Why |
|---|---|---|
| Each stretch of reads becomes one array of k-mers, ordered by partition | A buffer for each thread and partition; one locked table | 1,024 x 1,024 page-sized buffers are 4 GB before any data; a shared table scales badly on a NUMA machine too |
| A k-mer is recorded with its neighbouring bases, so edges fall out of counting | A pass that looks up eight neighbours and writes edges | The graph is never written once it is built |
| Contigs are walked from both ends and kept from the lesser | Claiming nodes by compare-and-swap | The result does not depend on scheduling, so runs compare byte for byte |
| Shares of a job shrink as it drains | Fixed batches | A read takes from 40 us to 25 ms with depth; no one batch size suits both |
| Workers read pieces of a file themselves | One reader | It would be the largest serial part. A pipe still has one reader |

So the sharing is: all-to-all streams, a graph that everyone reads at random, a few hot locks, and
barriers. It has no phase of random writes to a shared table. Most of the real assemblers in the
benchmark do, so a good result on the stand-in says nothing about them.

The main thread's own CPU time with a 1 GB heap was 0.09 s with 32 threads and 0.20 s with 1,024,
beside about 6,000 s for `larkspur` (25 ms for each of 240,000 reads). At 256 cores that is 1%. The
other serial part is the longest contig, which one thread walks: repeats keep it short, and a
genome with none makes it the whole genome. We have not run it on more than 8 cores.

## A 240 GB heap from a 32 GiB disk

Every k-mer of every read is held at once in 16 bytes, which gives 8 bytes of heap for each byte of
FASTQ. 240 GB still needs 29 GB of input, so the stand-in reads pipes and `simreads -p` writes one.
Keeping erroneous k-mers in the graph would have given more heap for each byte, but then every thread
would read the whole heap at random, which a vendor would avoid. The graph is 48 bytes for each base
of the genome: 11 GB of the 240 at 60x coverage.

The largest run so far: 85 Mb at 60x through a pipe, 1,024 threads, 4.49 billion k-mers (past 2^32),
an 87.7 GB heap, 454 s. It gave 6,209 contigs over 96.1% of the genome with no wrong base.

## Depth that is real work

Banded dynamic programming along the graph runs out of cells long before it costs 20 ms a read. A
beam search over corrected sequences does not, and its width is a smooth dial.

The first costs were wrong. A k-mer missing from the graph cost 4, the same as a thinly covered one,
and on noisy reads a deeper search found cheaper ways to stay wrong. On 200 kb with 4% errors:

| Cost of a missing k-mer | Genome covered at depth 1 | 4 | 32 |
|--:|--:|--:|--:|
| 4 | 89.2% | 81.2% | 81.7% |
| 8 | 89.2% | 89.2% | 90.4% |
| 12 (kept) | 88.9% | 91.6% | 92.4% |

The first data were wrong too. With 1% errors, depth 4 already found all that depth 1,000 did, so the
rest of the search changed nothing. The benchmark gives `larkspur` reads with 3% errors, where it
does. On 50 kb, whose true 61-mers number under 50,000:

| Depth | CPU, s | Total alignment cost | Bases changed | Distinct 61-mers left | N50 |
|--:|--:|--:|--:|--:|--:|
| 1 | 0.3 | 1,046,196 | 44,069 | 67,650 | 3,868 |
| 4 | 0.8 | 955,499 | 44,635 | 54,921 | 10,938 |
| 16 | 3.2 | 945,521 | 44,745 | 52,572 | 10,938 |
| 64 | 9.5 | 943,894 | 44,774 | 52,117 | 10,938 |
| 256 | 39 | 942,668 | 44,789 | 51,756 | 10,938 |
| 1,000 | 151 | 942,299 | 44,798 | 51,611 | 10,938 |

The reads keep improving, with sharply falling returns; the contigs' totals stop changing at 64.

## The profiles

`lean` is depth 1: 17 core-seconds for each GB.

`larkspur` is **not yet calibrated**. It must give at least 300 misses for each CPU-second, and not
far more, with 32 threads on 32 nodes, a 1 GB heap and no prefetch. Depth 1,000 is an estimate: two
graphs of 94 MB copied to 31 nodes and two streams of 800 MB are about 1.9 million misses, in about 6,000
CPU-seconds. Misses should hardly depend on depth, so a shallow run gives their number and a native
run the CPU time.

That is under 2 core-hours for each GB, not Larkspur's 13. Both figures cannot be met at once: theirs
imply 57 misses for each page of the heap, ours about 8. We match the miss rate, which is what decides
a speed-up, and the shorter run only makes start-up and checkpoints count for more.

## Checking answers

A check that fails on a right answer is useless, and so is one that passes a wrong one.

- `check-contigs` passed 300 of 300 seeds at 50 kb (least coverage 88.7%, no wrong base). At 10 kb it
  failed 29 of 200, with too little covered or contigs too short, because one repeat is so large a
  share. We kept the limits and simulate tiny genomes without repeats.
- We took `wtdbg2`'s layout to be repeatable at a fixed thread count. On 2 of 30 small genomes it
  natively gave either of two layouts, though its sorted alignments were always the same. Rebuilding
  the layout from a run's own alignments (`--load-alignments`) was no oracle: it varies too, and once
  crashed. A tolerance on length would pass a corrupt layout. So an answer must equal, byte for byte,
  that of some native run, and up to 20 more are made to find it. A variant that native runs seldom
  give would still be reported as wrong.
- The other fourteen real programs agreed with themselves in every one of 3 or 4 runs on each of 36
  seeds, on 2 and on 12 cores.
- A script that posed as the runtime changed one byte of each workload's output. The benchmark caught
  15 of 17. It missed a base in `minia`'s contigs, which have no stable digest, and a bit in one of
  MEGAHIT's graph files that did not change the contigs made from them.
