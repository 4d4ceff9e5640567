# The same command, stopped scripts and the world outside: a check

A check of the rules in [same-command.md](../failures/same-command.md), [outside.md](outside.md) and [stops-in-scripts-and-pipelines.md](../operating/stops-in-scripts-and-pipelines.md),
by someone who wrote none of them. Options marked *reasoned* were not built.

## Ordinary jobs

Each ran once in a real Slurm 22.05 of three one-core nodes on one host, with `>out 2>&1`. After a checkpoint one node was killed, and 8 s later the job was requeued.

| Program | Outcome |
|---|---|
| The stand-in, 1,024 threads, 150 kb genome, with corrected reads written under a mutex | COMPLETED. Contigs and sorted reads are the native ones |
| hifiasm, 1.5 Mb genome, gzipped reads | COMPLETED. All 15 graphs and BED files are the native ones |

A job with an input of 2.5 GB was stopped, and its input, its program and its `<` file were copied over themselves. A requeue with another `TMPDIR` gave the native answer.
With one byte changed at 2 GB it was refused in 0.6 s, and went on once that byte was put back.

## A script that checks a pipeline

The guard cancelled the job before a script with `pipefail` could requeue it, unless the command had a new option. Such scripts worked at 659e4096.

| Option | Outcome |
|---|---|
| Always let the script go on, and cancel if it ends with 0 (*reasoned*) | Never COMPLETED, but `make` or `&& touch done` accepts half an output, and the next submission keeps it |
| Trust a script that names `pipefail` (*reasoned*) | It may name it in a function or turn it off, and then ends COMPLETED |
| Leave out commands with `--stdout-is-log` (*reasoned*) | A half-written file would end COMPLETED behind `2>&1 \| tee log` |
| Requeue instead of cancelling (*reasoned*) | It spends an allocation that nobody asked for, perhaps for ever |
| **Let a shell that names `pipefail` or `PIPESTATUS` go on, and hold the batch script at its exit** | Chosen. The text picks between two ways, and neither ends COMPLETED |

Only the shell that runs the pipeline is read, so an outer script's `pipefail` excuses no inner one. A later attempt at the same command that finishes dismisses the guard.
The first version asked the nearest ancestor that did not hold the pipe. Behind a wrapper like Nextflow's, that was a shell which had just ended.
Where Yama forbids the `ptrace`, and for a second unfinished command of one script, the job is cancelled at once as before. This host has no Yama, and Nextflow itself was not run.

## A requeue's search paths

A requeue with another `PATH` or `LD_LIBRARY_PATH` went on at 659e4096, and was now refused.

| Option | Outcome |
|---|---|
| Ignore both, as before (*reasoned*) | A requeued loop over a library's versions gives the first version the second's answer |
| Ignore every variable unless the script has already run this command (*reasoned*) | It needs a mark that outlives each finished job, and misses a script that takes its next sample from a queue |
| **Compare what the lists lead to** | Chosen. No name may lead to other bytes, and both must have the same libraries |

Any other variable that a script exports anew, such as the time of day, still has a requeue refused: nothing tells it from a loop's. The variables by which Slurm names AMD's and Intel's GPUs now follow the allocation, as NVIDIA's did.
