# Checking children, sockets, adoption and direct input under faults

Forked children, sockets, `tessellate adopt` and input that a node reads itself each came with tests that kill a worker. None had met a partition, a power cut, an old disk or two faults at once, because
the fault campaign had no workload that used them. This check was made by someone who wrote none of the four.

## Four more forms of the ledger

We extended the ledger rather than write four programs. The checker then holds each to all of the old promises as well, and a new feature is tested together with files, signals and mappings.

| Form | What could go wrong in silence | How it shows |
|---|---|---|
| `forking-ledger` | The child returns to another moment than its parent, or starts with a torn copy of its memory | The child folds each round's random secret into private memory, shared memory and a file, and the parent does the same sums. A new child is forked every 24 rounds, and audits all the memory that it inherited |
| `reading-ledger` | A node reads an old version of a file, or a piece is read twice or never | Eight threads read a file through one offset in pieces of 128 KiB. One piece is rewritten in each round |
| `talking-ledger` | The job goes back past traffic, or loses a connection, without the user's leave | A server in the recorder answers each receipt with a new random one, and notes whether it was shown the last. The ledger hangs up and falls silent at random |
| `adopted-ledger` | State that came from a native process is saved or restored wrongly | The plain ledger runs natively for a second, and is then adopted in the middle of whatever it is doing |

The server's notes are checked against a new promise, `TrafficStands`. One trial in four has `--reset-connections` from the start. In the others, the recorder gives it to `resume` only when the job halts and asks for it.

The first 28 trials, with 133 faults of every kind, broke no promise. To see that they can fail, we broke the runtime on purpose.

| Bug put in | Trials that failed |
|---|---|
| A child's changed pages are not written back for a checkpoint | 2 of 2 |
| Traffic is not put in the undo log | 1 of 2. It shows only if the connection was both opened and used since the checkpoint |
| A socket's version does not change when it is used | 2 of 4 |
| A node that reads a file itself spoils the last byte | 2 of 2, which shows that the reads are direct |

Half of the trials missed the bugs in sockets, so the ledger now falls silent a quarter as often.

Three more runs used programs or options that we did not keep. They had only kills, stops and drains, and none failed.

| Run | What it was after | Trials | Faults |
|---|---|--:|--:|
| 24 small regions, 128 MiB apart, of which each round stores to, remaps, protects, discards or adds to one | A checkpoint protects memory in spans of 64 MiB, so in the ledger any store hides a page that was missed | 9 | 124 |
| Python's `multiprocessing`, with two children that start threads | Children with several threads, and several at once | 6 | 58 |
| The four new forms with 28 MiB for each node | Little room for a child's copy of the memory | 8 | 47 |

## What we read, and suspected wrongly

- A checkpoint now protects only pages that have become writable since the last one. A page that is split and joined again is installed without protection, and we feared that it would still count as protected. It does not: both steps pin the page for writing, which ends the tracking first.
- A node checks a file's version before it reads, and not after. A write in between overlaps the program's own `read` call, so Linux could give the same bytes.
- A thread of a child could exit after its siblings had saved for a checkpoint. It saves as it exits.
- A call could take bytes from a socket after a recovery had judged that socket untouched. The recovery first waits for every call to end.

## Tests that others had changed

| Change | As strict as before? |
|---|---|
| The litmus guest fails if output was lost (01335d8) | Stricter |
| SQLite is again run with random splits and migration together (1919f1a) | Stricter. It restores a trial that had been left out, with the same limit |
| The seven `cluster::waiting_child` tests became cases of a conformance guest (4fe095d) | Stricter in four, which asked for a halt and now ask for the native result. The other three checked warnings about a limit that is gone |
| The replay of hifiasm (447a100) | Stricter on time, 1.2 times the best for 1.3. **Looser on trials**, six for four, and the controller uses all six |
| The splitting tests (13023f1 to b4c8826) | They follow a changed policy: terms are twice as long, and one test went with its rule. None bears on whether an answer is right, and two tests that do were added |

## The whole check again

**The commit checked is 021ff84.** Eight machines of eight cores each built it from its sources. No trial failed, and none was run twice.

| Part | Result |
|---|---|
| Fault campaign, seeds 200 to 207 | 192 trials, 848 faults, 1,197 confirmed checkpoints traced to the answer, 737 changes of epoch watched. Each seed had the 17 trials of earlier checks, and seven of the new forms |
| Simulator and model checker | Passed |
| Litmus tests and memory tester | 90,000 litmus trials and the tester's runs, with no failure |
| Seeded bugs | 40 of the 83 were run here, and all were caught. The other 43 were reported as caught in a separate run at the same commit, whose log this check did not see |

Four of the machines then ran the ledger, with pages split at random, and beside it hifiasm and minimap2 over and over.

| Fault on a separate machine | The ledger's stall, s |
|---|--:|
| Power cut | 1.2 |
| Killed, and back with an empty disk | 1.6 |
| Paused for 13 s | 9.7 |
| Cut off for 15 s | 9.2 |
| Destroyed | 9.2 |

The ledger kept every promise that can be seen from outside, with 123 checkpoints traced. All 35 runs of the two programs that started gave their native answers, nine of them after a recovery.
Another 64 were refused with status 125, because a machine that they named was down when they were to start.

Not checked: a short pause on separate machines; the four new forms on separate machines; input read directly from a network file system; and a failure in the middle of an adoption.
