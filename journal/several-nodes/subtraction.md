# Subtraction: what each off switch was worth

The runtime had 29 off switches. Each guarded a mechanism that had been added to cure one trace or one micro-benchmark, often on a busy host,
and most had never been timed alone on a real program. We set a rule: a mechanism stays only if it gains 5% on two real programs or the main job, answers
a failure that the user named, or is needed by planned work, the 240 GB run or the report. Then we timed them all, and `--delegation never` too.

## How

The binary was `49ee6da`. We used 28 virtual machines of 8 AMD cores that ran nothing else. On each, `scripts/bench`'s program ran the default
and a few switches in turn, three times, on local nodes, and checked every answer. A second round ran the doubtful switches five times. No answer was wrong.
Every time is in [`results/subtraction.csv`](../../results/subtraction.csv).

| Set-up | Programs |
|---|---|
| One node of 8 cores, for the switches that could matter there | Seventeen real programs, and both profiles of the stand-in |
| Four nodes of 2 cores, default placement, on loopback and on the slow link (1 ms, 200 MB/s) | The stand-in, racon, bwa, SKESA and xz; on the slow link also hifiasm, `minimap2 -c`, wtpoa-cns and bcalm |
| The same nodes, with `--placement spread` | The stand-in, and for a few switches xz |
| The same, with too little memory and a checkpoint every 3 s, for eviction and compression | The stand-in's `lean` profile |

**These figures can find a gain of 15%, and often not one of 5%.** Runs took 3 to 30 s, and one machine's runs of one command often differed by a tenth or more.
`--no-sampling`, which can hardly matter, gave ratios from 0.78 to 1.13. So the last column below lists only cases in which the switch cost at least 5%
and its fastest run was slower than the default's slowest. Even that happens by chance in up to one case in twenty.

There is a second limit. With this binary the real assemblers stay gathered on one node nearly all the time, so a mechanism that acts only on spread threads
had little chance to help them. "None" means that it gained nothing in the runtime as it then was.

## The figures

Ratios are the median time with the switch over the median without, so above 1 the mechanism helps.

| Switch | Cases | Geometric mean | Where the mechanism clearly helped |
|---|--:|--:|---|
| `--delegation never` | 17 | 1.00 | none |
| `--no-batching` | 17 | 0.99 | none |
| `--no-compression` | 19 | 0.99 | none |
| `--no-copy-tables` | 17 | 1.00 | none |
| `--no-custody` | 17 | 1.01 | hifiasm 1.09 (four nodes, slow link) |
| `--no-direct-calls` | 25 | 1.01 | abyss 1.14 (one node) |
| `--no-file-loans` | 33 | 1.01 | stand-in 1.07 (four nodes); abyss 1.40 (one node); bwa 1.09 (one node); xz 1.26 (four nodes, slow link) |
| `--no-follow-pointers` | 17 | 0.99 | none |
| `--no-huge-first` | 27 | 1.00 | none |
| `--no-huge-pages` | 27 | 1.00 | none |
| `--no-jump-slot-move` | 17 | 1.22 | stand-in 1.12 (four nodes); stand-in 1.53 (four nodes, slow link); stand-in 2.78 (spread); lean 1.95 (spread); stand-in 2.87 (spread, slow link) |
| `--no-lines` | 16 | 1.02 | bcalm 1.32 (one node); minia 1.23 (one node) |
| `--no-lock-holds` | 17 | 1.00 | none |
| `--no-long-grudges` | 17 | 0.99 | none |
| `--no-long-holds` | 17 | 1.00 | none |
| `--no-open-ahead` | 27 | 0.97 | none |
| `--no-oversleep` | 17 | 1.02 | none |
| `--no-padding` | 15 | 1.19 | stand-in 3.28 (four nodes); stand-in 3.13 (four nodes, slow link) |
| `--no-pipelined-mappings` | 20 | 0.99 | none |
| `--no-polling` | 33 | 1.02 | bcalm 1.12 (one node); minia 1.39 (one node) |
| `--no-porters` | 17 | 1.01 | none |
| `--no-ranked-eviction` | 2 | 0.80 | none |
| `--no-read-ahead` | 17 | 1.15 | racon 1.08 (four nodes); xz 1.97 (four nodes); minimap2-align 1.14 (four nodes, slow link); racon 1.06 (four nodes, slow link); xz 2.25 (four nodes, slow link); lean 2.52 (spread) |
| `--no-room-to-grow` | 29 | 0.97 | none |
| `--no-rousing` | 17 | 1.00 | none |
| `--no-sampling` | 16 | 0.97 | none |
| `--no-scouts` | 17 | 0.98 | skesa 1.06 (four nodes, slow link) |
| `--no-spare-tables` | 17 | 1.01 | none |
| `--no-spare-threads` | 45 | 0.98 | skesa 1.13 (one node) |
| `--no-vdso` | 25 | 0.99 | none |

With `--no-padding` the spread stand-in, which takes about 14 s, had not ended after 100 s on either link. Those two cases are not in the table.

## What was deleted

`68dda99` still has all four. The pager's own mechanisms, prefetching, placement and the allocator's wrappers were being redesigned at the same time, and their pages say what became of them.

| Mechanism | Why it had been added | Why it went |
|---|---|---|
| Range leases, and fetching rights along with an `mprotect` | [A distant thread's glibc arena](../memory/mappings.md) grew 25 times as fast in a micro-benchmark | No gain in ten programs. Our allocator now takes glibc's place on several nodes, and never grows a heap that way. A static program, which keeps its own, will pay those round trips again |
| The sweeper, which destroyed unmapped pages in the background | Joining 512 threads took half as long | With 1,024 threads on eight nodes and the slow link, a short run of the stand-in took 10.1 to 13.1 s with it and 12.1 to 13.1 s without. The medians differ by 1.6 s, which would be 1.4% of the main job |
| Opening the host's protection ahead of a growing heap | [minimap2 and bwa](../one-node/direct-calls-and-open-heaps.md) call `mprotect` tens of thousands of times | No gain in nineteen programs, those two among them |
| Leaving room after a mapping that `mremap` has moved | [Growing a block by 1 MiB at a time](../one-node/one-node-costs.md) was four times as fast | No gain in nineteen programs. If a program turns up that grows a very large block in small steps, bring this back first: it was a dozen lines |

## What stayed

| Mechanism | Why | Switch |
|---|---|---|
| Lending files | ABySS 1.40, xz 1.26, bwa 1.09 | Kept, since other processes [can tell](../../docs/files-and-failures.md) |
| Direct calls | ABySS 1.14, and 1.12 in the second round; wtdbg2 1.10 and bwa 1.06, though their ranges overlap. It passes narrowly | Kept, since a program can see that glibc's code has changed |
| Huge pages | Not on these figures: the best were ABySS and SOAPdenovo2, at 1.06 in one round. But large tables that are used at random run 1.5 times slower than natively, and curing that needs them | Kept, since they can waste memory |
| Ranked eviction | Not on these figures either: `lean`, which has no popular pages, was 8% and 32% faster without it, in runs that varied threefold. It stays because without it [a run over a mapped file twice the size of a node](../memory/eviction.md) had moved 75 times as many pages, and not finished, when it was stopped | Kept, since its test compares the two |
| Huge pages at the first touch | As for huge pages. No program gained | Removed |
| Calls through shared memory on node 0 | bcalm 1.32, minia 1.23 | Removed |
| Directory migration, then called custody | hifiasm 1.09 on the slow link; SKESA 1.15 and `minimap2 -c` 1.06, with ranges that overlap. It passes narrowly | Removed |
| Spare threads | SKESA 1.13 and 1.15. A migration takes 464 to 529 us with them and 662 to 724 without, and we have a target for that | Removed |
| The vDSO | No assembler reads the clock often. We looked for programs that do: without it `sysbench memory` on one thread took 7.5 s and not 1.6, and Python's profiler 0.28 to 0.33 s and not 0.16 to 0.25 | Removed |
| Compression | It does nothing on these fast links and small heaps. [The 240 GB run](../scale/capacity.md) needs it | Removed |
| Sampling | The report needs it | Removed |

The four switches that are left of these are hidden from `--help`, and a test turns each both ways.

## What we had wrong

We expected most of the mechanisms to show a few percent somewhere. Only six of the thirty made a clear difference to more than one case, and the two largest,
padding and moving the jump slots, only to our own stand-in. A micro-benchmark that ran four or twenty-five times as fast foretold nothing about real programs.
