# The same command, stopped scripts and the world outside: a check

A check of the rules in [same-command.md](../failures/same-command.md), [outside.md](outside.md) and [stops-in-scripts-and-pipelines.md](../operating/stops-in-scripts-and-pipelines.md),
by someone who wrote none of them. Options marked *reasoned* were not built.

## Ordinary jobs

Each ran once, before the fixes below, in a real Slurm 22.05 of three one-core nodes on one host, with `>out 2>&1`. After a checkpoint one node was killed, and 8 s later the job was requeued.

| Program | Outcome |
|---|---|
| The stand-in, 1,024 threads, 150 kb genome, with corrected reads written under a mutex | COMPLETED. Contigs and sorted reads are the native ones |
| hifiasm, 1.5 Mb genome, gzipped reads | COMPLETED. All 15 graphs and BED files are the native ones |

A job with an input of 2.5 GB was stopped, and its input, its program and its `<` file were copied over themselves. A requeue with another `TMPDIR` gave the native answer.
With one byte changed at 2 GB it was refused in 0.6 s, and went on once that byte was put back.

The batch script of 659e4096's first run, and its `assemble.sbatch` with SKESA, each gave the native answer through a requeue. So did a script that submits itself again with `sbatch`.
Its Nextflow script went on after a stop, behind an imitation of that engine's wrapper, with the fix below.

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

## Variants of the same command

A job was stopped, one thing was changed, and the same command's answer was held against a native run. Of 22 changes, 16 were refused: bytes behind an unchanged length and time, before and after the checkpoint;
a file open for update; a child's input and a child's glob; links to files, to directories and to nowhere; `/dev/shm`; a name that had been missing.

| Status 0 and the old answer after | Now |
|---|---|
| `chmod +x` of a file that `stat` or `access` had asked about; a directory that became a file | Refused: a name's mode is kept |
| `touch` of a file that was read | A limit. Inputs are judged by their bytes, or a copy would strand the checkpoint |
| `touch` of a directory | A limit. The job's own logs change that time |
| Another `umask` | A limit. The job keeps its first, as it does its variables |

Two more faults were not wrong answers. A resubmission was refused for what a new terminal sets, such as `GPG_TTY` or an editor's socket; those now belong to the login.
And with `>out 2>&1`, our own first message was set aside as another's bytes if the program had written less than it. 659e4096 did that too.

## Variants of a stopped script

Twelve scripts under `--binary` were stopped by a signal to the run alone, and given again. They had pipes, `$(...)`, `&`, `timeout`, an ignored `SIGTERM`, a retry, and a trap that deletes the output.
No first attempt gave 0. Ten then gave the whole output, and one that skips an existing output gave 125. One that ends its pipeline with `>>` had the first part twice, as after a native rerun.

## The world outside

A second job with a semaphore's key was refused, the key outlasted a recovery, and a killed launcher's was taken over. A signal to an outsider halted a recovery. `/dev/fd/N`, process substitution and `--stats /dev/stderr` work.
The six signals that we give `srun --ignore-signals` are exactly those that `srun_sig_is_ignorable` accepts in Slurm's source. The changes for old C libraries, etcd and `ENOMEM` were read, and only their own tests run.

Three limits stay.

- **A child that opens `/proc/$PPID/fd/0` to `2` gets what the program began with**, even if the program has redirected its own. To close them would break the common unredirected use, and whatever looks for a pipeline's readers.
  To copy the program's at each `execve` would miss a child that runs already (both *reasoned*).
- **Root can change a reserved semaphore set**, since no mode binds root. The job's own set is not affected.
- **A signal for one thread, or a stop or continue, in the instant of an adoption's commit** goes to the process or is lost. Before that instant the adoption fails instead, and after it the original can no longer go on.

## The changed tests

Each older case whose demand changed now asks for status 125, the difference by name, unchanged files, and the old answer from `resume`. Two others are weaker.

- `hashing-an-input-drops-the-programs-lock` waited to see the input among the launcher's descriptors, but the hashing threads now have their own. It never locked during a hash. It now locks a file of 2 GB straight after the `open` as well.
- `abandoned-commands-act-goes-unnoticed` went with the halt that it demanded. What took its place accepts the command's act, which is a stated limit.
