# Night after night

## The problem

A new user's nightly pipeline under Slurm gave no wrong answer, but ordinary events needed a person. A night that was left stopped had every later one refused. Two runs in one allocation each took all of its memory.
Under `--binary`, a lost node or a refusal was told only to a step's redirected standard error. A program that wrote through `gzip` never had a checkpoint, and nothing said which child was to blame.

## Options

None of these is timed. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a change found, for `--afresh-if-changed`? | From the checkpoint and the undo log, before the launcher takes its descriptors. Only bytes that the job has read, links to them, and variables count | Catching the refusal and starting again: by then a piped input may have been read, and a new reader given old output. Counting every difference that can be refused: one wrong "changed" at each requeue is a job that never ends |
| Do overlapping runs share or queue? | They queue, on a file's lock, if asked | Shares: a run does not know its memory until it has used it, and the first would have to shrink for the second. Queueing by default: two runs that talk to each other would hang |
| How does a run reach its script's log? | It sends each line to the wrapper, on the socket that it has for its verdict | Opening `/proc/WRAPPER/fd/2`: that has its own offset, so the script would write over the lines |
| Who sends the alert? | A second batch job, with `--dependency=afterany` | A trap: a run that halts ends its script, traps and all |
| A child that holds checkpoints up | It is named in `status`, `top`, the warning and the report | Saving it: its pipes, files and threads must all be provably restorable before that can be on by default, and that was not attempted |

The manual's three longest pages were 16,300 words. Each is now a short page by task, 2,200 words in all, with its rules moved unchanged to a reference.

The real tools went through the example once, as an ordinary user, on three nodes of one host and genomes of 0.4 to 1.2 Mb:
four requeues at the time limit's warning, a lost node, a cancelled night and new reads. The contigs and the BAM records were those of a native run.

It was run again from a wheel that pip had installed, as `nobody`, on genomes of 0.3 to 1 Mb: four requeues, a lost node, a cancelled night with its alert, and new reads. The three finished nights had the native contigs and BAM records.
That wheel held a dynamically linked build. It showed [one bug](../bugs/wheel-installs-an-example-that-cannot-be-run.md).

## Plans against real runs

Each program had 16 threads and a trial on four nodes of one core. Its plan was made with `--scale 4 --machines 4 --cores 1 --round-trip 1ms --bandwidth 200M`.
The real run had a genome four times as large, on the same nodes with `--link-delay 1ms --link-rate 200M`. Each was run once, on a host whose other cores were busy. Times are in seconds.

| Program | Trial | Plan | Real | Error | Plan for one core, natively | Real | Error |
|---|--:|--:|--:|--:|--:|--:|--:|
| The stand-in, 400 kb | 6.4 | 28.0 | 30.1 | -7% | 85.7 | 109 | -21% |
| racon, 1 Mb | 5.5 | 25.3 | 27.3 | -7% | 42.5 | 44 | -3% |
| `minimap2 -c`, 4 Mb | 4.0 | 17.7 | 16.1 | +10% | 44.4 | 45 | -1% |
| hifiasm, 1.6 Mb | 19.3 | 98.5 | 65.4 | +51% | 131 | 99 | +32% |
| SKESA, 1.2 Mb | 27.5 | 153 | 88.6 | +73% | 199 | 110 | +81% |

The target of 25% is met for three of five. The other two took less than four times their trials even on the slow link, so a part of each trial is probably a fixed cost, which the plan multiplies.

## Wrong guesses

- The example first looked as if `make` alone could tell new reads. But reads that are copied with their time are older than last night's results, so it compares their sum.
- hifiasm takes up its own `.bin` files of an earlier run without looking at the reads. The example gives `-i`.
- The proxy of an adopted program gained an argument, and another crate knew it by its whole command line. Only that crate's own case showed it.

## Next steps

- Checkpoints of running children. `adopt` can read a native process, but nothing can yet make one again.
- `tessellate plan` could take trials of two sizes, to tell a fixed cost from one that grows. It also needs a model of a step that outgrows its machine, and a trial's heap without copies.
- A busy host's "no gain" is only qualified, and its "gain" stands.
- `--stop-if-stuck` did not pass to a node that takes the job over. [It does now](../bugs/takeover-drops-stop-if-stuck.md).
- With `--mem=0` and no cgroups, Slurm's own figure for a node's memory is not used.
- After `scancel`, a run with `--requeue` says that it requeues the job, though Slurm does not.
- A halt over a child names the shell that started it, and not the program.
