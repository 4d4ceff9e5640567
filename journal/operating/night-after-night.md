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

## Wrong guesses

- The example first looked as if `make` alone could tell new reads. But reads that are copied with their time are older than last night's results, so it compares their sum.
- hifiasm takes up its own `.bin` files of an earlier run without looking at the reads. The example gives `-i`.
- The proxy of an adopted program gained an argument, and another crate knew it by its whole command line. Only that crate's own case showed it.

## Next steps

- Checkpoints of running children. `adopt` can read a native process, but nothing can yet make one again.
- `tessellate plan` has not been held against real runs. `scripts/bench-estimate` is the place for that. It needs a model of a step that outgrows its machine, and a trial's heap without copies.
- A busy host's "no gain" is only qualified, and its "gain" stands.
- `--stop-if-stuck` does not pass to a node that takes the job over.
- With `--mem=0` and no cgroups, Slurm's own figure for a node's memory is not used.
- The example was run from a built binary, and not from the wheel.
- A halt over a child names the shell that started it, and not the program.
