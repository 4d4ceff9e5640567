# A gathered job at its native speed

## The problem

With 1,024 cores, the serial and gathered phases are most of a run. On one node, nine programs took 1.22 times their best native time, and pigz up to 3.
A timer round each trap showed five causes: large reads, making threads, false verdicts of spinning, waits for a core after each wake, and first touches of memory.

## What each change gains

One node of 8 cores on a quiet AMD virtual machine, with no job directory. Four such sets of cores were in use at once. Seconds: the median of three runs, and the worst.
Each column adds one change to the one before. Every answer was the native one, though for SOAPdenovo2 and KMC only totals were compared.

| Program, and threads | Native, 8 threads | Native, as many | `d4266ff5` | Reads in place | [Dealt ids](dealt-thread-ids.md) | Spinners | Loose threads | Loose at every wake |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `pigz -4`, 32 | 2.3, 2.7 | 2.8, 3.0 | 9.7, 10.6 | **3.6**, 4.1 | 3.6, 3.6 | 3.5, 3.7 | **3.2**, 3.3 | 2.9, 3.0 |
| hifiasm, 1,024 | 5.1, 5.7 | 9.1, 10.4 | 10.9, 11.4 | 11.1, 11.7 | **9.4**, 9.7 | 9.4, 9.4 | **8.4**, 9.1 | 8.1, 8.6 |
| minimap2's index, 1,024 | 3.9, 5.6 | 4.0, 4.4 | 3.7, 5.8 | 4.0, 6.5 | 4.5, 5.3 | 4.6, 5.0 | 3.9, 4.8 | 4.2, 5.0 |
| SOAPdenovo2, 32 | 4.1, 5.5 | 4.6, 5.2 | 5.9, 6.9 | 6.1, 7.3 | 6.0, 6.6 | 6.6, 7.5 | **5.3**, 6.2 | 6.1, 6.1 |
| bowtie2, 32 | 1.8, 1.9 | 5.7, 6.6 | 2.7, 2.7 | 2.8, 2.8 | 2.5, 2.6 | 2.7, 2.7 | **2.3**, 2.5 | 2.4, **8.3** |
| KMC, 32 | 5.1, 5.5 | 4.5, 4.6 | 5.3, 5.4 | 5.1, 5.6 | 4.9, 5.0 | 4.6, 5.0 | 4.3, 4.8 | 4.2, 4.6 |

bowtie2 and KMC show that differences under 10% are noise: the first makes hardly any threads. The columns ran in this order each time, which may favour the later ones.

```sh
simreads -s 9 -o k -g 20m -c 30;  pigz -4 -n -p T -c k_1.fq;  kmc -k31 -tT -m4 -ci3 k_1.fq o .
simreads -s 9 -o h -g 500k -c 0 -C 30 -L 15k -E 2000;  hifiasm -o o -f0 -t T h.long.fa
simreads -s 9 -o m -g 4m -c 0 -C 30 -E 2000; head -20 m.long.fa >few.fa;  minimap2 -x ava-ont -t T m.long.fa few.fa
simreads -s 9 -o s -g 300k -c 30;  soapdenovo2-63mer all -s soap.cfg -K 31 -p T -o o
simreads -s 9 -o b -g 600k -c 20; bowtie2-build-s b.ref.fa b;  bowtie2-align-s -p T -x b -1 b_1.fq -2 b_2.fq
```

## The whole table

The same kind of machine, with 32 threads on one node of 8 cores, and no checkpoints. Seconds, **one run each,** in the order of the columns. Every answer was right.
The newer build is all of `bf28edc8`, so it has other changes too. Shasta was cut off by our limit of 85 s for its four runs, of which the native two had taken 65.

```sh
taskset -c 0-7 scripts/bench NAME --genome GENOME --seed 5601 --threads 32 --nodes 1 --native-threads 8,32 --repeats 1 --tessellate OLD --tessellate NEW
```

| Program | Genome | Native, 8 threads | Native, 32 | `d4266ff5` | `bf28edc8` | Over the best native | Over native with 32 |
|---|--:|--:|--:|--:|--:|--:|--:|
| zstd | 700k | 17.5 | 16.3 | 10.2 | 9.5 | 0.58 | 0.58 |
| kmc | 12m | 8.1 | 5.7 | 5.7 | 4.7 | 0.83 | 0.83 |
| minimap2-align | 3m | 8.1 | 8.6 | 8.0 | 6.7 | 0.84 | 0.78 |
| standin-lean | 4m | 7.2 | 7.7 | 7.0 | 6.2 | 0.86 | 0.81 |
| flye | 150k | 11.8 | 13.2 | 12.3 | 10.7 | 0.91 | 0.81 |
| racon | 1m | 6.4 | 6.6 | 6.5 | 6.0 | 0.94 | 0.92 |
| standin-larkspur | 20k | 7.8 | 8.9 | 7.8 | 7.5 | 0.96 | 0.85 |
| wtdbg2 | 1500k | 7.4 | 7.5 | 9.8 | 7.2 | 0.97 | 0.95 |
| wtpoa-cns | 500k | 6.5 | 6.4 | 7.3 | 6.2 | 0.98 | 0.98 |
| megahit-read2sdbg | 2m | 6.5 | 7.1 | 8.0 | 6.6 | 1.01 | 0.93 |
| bwa | 3m | 5.9 | 5.5 | 6.0 | 5.7 | 1.05 | 1.05 |
| minimap2 | 3m | 10.3 | 8.0 | 9.3 | 8.4 | 1.05 | 1.05 |
| skesa | 400k | 9.8 | 9.7 | 10.6 | 10.3 | 1.06 | 1.06 |
| pigz | 14m | 6.5 | 6.2 | 16.2 | 6.8 | 1.09 | 1.09 |
| xz | 3m | 4.9 | 5.0 | 6.0 | 5.4 | 1.10 | 1.08 |
| standin-writing | 200k | 5.4 | 5.8 | 6.6 | 6.0 | 1.10 | 1.03 |
| bowtie2 | 1m | 4.8 | 19.8 | 7.1 | 5.3 | 1.11 | 0.27 |
| hifiasm | 800k | 9.5 | 9.9 | 10.8 | 10.9 | 1.15 | 1.10 |
| soapdenovo2 | 600k | 6.9 | 7.9 | 10.8 | 8.3 | 1.21 | 1.05 |
| abyss | 1500k | 6.9 | 7.9 | 9.7 | 9.4 | 1.36 | 1.19 |
| megahit-assemble | 3m | 3.7 | 10.3 | 5.5 | 5.3 | 1.41 | 0.51 |
| bcalm | 4m | 6.6 | 14.8 | 13.3 | 10.7 | 1.63 | 0.72 |
| minia | 4m | 6.4 | 14.3 | 13.6 | 11.8 | 1.84 | 0.83 |

Over the best native time, the geometric mean fell from **1.24 to 1.06**, for an aim of 1.03. Without zstd it is 1.09. Over native with 32 threads it fell from 1.00 to 0.85, and the worst from 2.60 to 1.19, for an aim of 1.10.
Nearly every program seems to have gained, even those that none of this should touch, so some of the gain may be the order of the runs. The aims are for runs of a minute with checkpoints, which were not made.

The three that lose most are natively slower still with 32 threads. ABySS is the one to look at next: [an earlier run](direct-calls-and-open-heaps.md) made 420,000 calls of `lseek`, each a trap.

## Reads in place

A read of 128 KiB took two trips to the launcher, and its thread gave up its core. Once pigz's reader fell behind, it stayed behind.

| Option | Outcome |
|---|---|
| Send node 0 the descriptor itself | A prototype, as quick. But it serves only one machine, and needs its own rules for the offset, `close` and checkpoints |
| Read ahead on [loan](lending-files.md), as for small reads | The bytes cross the network, which costs more than the trips |
| **Lend the offset, and have the node read the file by its name** | Chosen. A loan already has all those rules, and the node [already knows the file for the same](reading-input-directly.md) |

The thread reads with no lock held, and then commits if the same loan is still out. So a recall never waits for a disk. It keeps its core if the bytes are in the kernel's cache.
The file's version is checked after the read too: newer bytes could tell the program of a change to another file that has been read ahead.

At first no loan was ever made. The read that earns one still has the offset to itself when it is answered, so the offer now waits for its end.

## Loose threads

While the job is gathered, a thread that is woken runs at once, under the kernel's scheduler. It queues for one of our cores only after 2 ms awake, or when it yields in a crowd.

| Option | Outcome |
|---|---|
| No admission at all | A prototype. bowtie2 yields its time away, as it does natively |
| Mend the test for spinners alone | No gain. The false verdicts had also held back SOAPdenovo2's pollers |
| Loose at every wake, also for a new thread and after a call | The table's last column. bowtie2 collapsed once. We take it that the holder of its lock came back loose from a read, and found every core spinning |
| **Loose after a sleep. After a call, only if it was loose before** | Chosen. The table's column lacks the second rule, and the limit of four for each core |

The false verdict had one cause. A kick that came while a thread was queued was taken as it went on, and found no register changed.

## Not built

- **The kernel filling fresh memory.** A prototype gained up to 18% for hifiasm, and 4% for minimap2's index. But the budget, the evictor, checkpoints and copying ahead all trust the pager to know each page.
- **Writes by the node itself,** and **untrapped futexes.** A wake that finds nobody takes 2.2 µs, against 0.15.
- **Shasta with its arrays in mapped files** still crawls. On 3 MB of reads it maps a file shared 1,560 times, 1,395 of them at 256 KiB or less, where each access is a call.
  By our reading, quicker copying would not be enough: each `open` and `ftruncate` saves every touched page of every copy. It needs to know which pages have been stored to since the last save.
- **One testing option that enters and leaves a mode.** No single mode was built. Deals and loose threads are on from the start of every gathered job, so `--placement restless`, `--migrate-every` and checkpoints end them at random.
