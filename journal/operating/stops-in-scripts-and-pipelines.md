# A stop inside a script or a pipeline

Natively a time limit ends everything: the tool, its pipeline and its script. Our `--signal=USR1@600` ends only the spread run, and what is around it takes that for an
ordinary failure, or does not see it at all. With the recommended header, minimap2 under `make` ended COMPLETED with 56 of 945 alignments. Piped into `gzip` it ended
COMPLETED with 56, and after a resubmission with none. Options marked *reasoned* were not built.

## The script of `--binary`

**Rule: a run that leaves its job unfinished ends its script as a time limit would. And the script gets no 0 while such a job lies there.**

| Option | Result |
|---|---|
| Give 143 at the end, as before | `make` has kept the partial target by then, and the next submission accepts it |
| Let the run die of SIGTERM (*reasoned*) | Mends `make`, but a shell script takes its next step |
| Signal the script when the run has ended (*reasoned*) | A race: the parent can reap it first, and a reader has already seen the end of the pipe |
| Hold the run at `PTRACE_EVENT_EXIT`, stop the other runs, signal the script, let go | Chosen. Standard output and error are still open while it is held |

Whether a run is unfinished is read from its job's status, and not from its exit code, which may be the program's. Only 143 counts by itself, since a run that is stopped
as it begins has no job yet. A job whose reader has left (141) does not count: `tool | head` must not end a script.

A signal cannot help when everything is killed at once. So each job's recipe holds a hash of its script's command, and a script that ends with 0 is checked against them.
A list of links in `.tessellate` was the first plan, but it needs a writable directory, and a program that lists its directory would see it change.
The cost: a script that gives its runs random names never comes back to a stopped one, and ends with 125 until that is removed.
A script that is given again with other arguments is not held to a run that it never reaches.

## The output of a pipeline

**Rule: the same command gives a pipe that it has not met before the whole output.**

| Option | Result |
|---|---|
| Refuse, as before | The shell has already emptied the file, and the pipeline hides the 125 |
| Start afresh (*reasoned*) | It needs no room, but a job that is longer than the time limit would never end, and a checkpoint would be discarded unasked |
| Keep all output in the checkpoint (*reasoned*) | Two copies, in the stores, whose room decides whether checkpoints are taken at all |
| Keep one copy in the undo directory | Chosen. Losing it costs only the refusal |

The copy gets bytes as the spool forgets them. So it holds only committed bytes, a launcher that wakes late can write nothing false, and one sync for each checkpoint is enough.
What is released after the program's end is not copied, so a job that takes no checkpoint pays nothing. Otherwise each piped byte is written once more; that was not timed.
It gives way when it would take half of the free room, or when the spool has none. A quota shows only as a failed write, which the reader's own may meet first.

## The status of a pipeline

**Rule: in a batch script, a piped command that ends without the program's own status cancels the Slurm job, unless the user says that the script checks.**
A script that may check is first [left to act](../reviews/same-command-and-outside.md#a-script-that-checks-a-pipeline).

| Option | Result |
|---|---|
| SIGTERM to the script (*reasoned*) | Our own documents advise `trap : TERM`, and that script still ends with 0 |
| Kill the readers (*reasoned*) | They lose bytes that count as delivered, which leaves a gap before what `resume` gives |
| Find out whether `pipefail` is set | It cannot be seen from outside, hence `--script-checks-status` |
| `scancel` from the launcher as it exits | Written first, and dropped: it misses a stop during the start, a panic and SIGKILL, and a container has no `scancel` |
| A guard that holds the pipe open until it is dismissed | Chosen. It pauses the script, closes the pipe, waits for the readers, and cancels |

The guard starts only in the script's own session, so a terminal or a notebook inside a job never costs the allocation. It does nothing if an ancestor reads the pipe, since that sees the status.
It cancels only a job that is still running with the same restart count, or it could cancel a requeue.

## A refused `resume` and a shared log

Files go back before the inputs are checked, and offsets only after. So a refusal left the script's offset beyond the end of a log that had been cut. Now the cut itself brings such offsets back.
To put off the cut until the inputs are accepted was written and dropped: a lock can still refuse the job later, and the cut would take the restore's own warnings with it.

## `srun` in Slurm 26.05

Slurm's commit cc5fc38a9c replaced the `sigwait` thread with handlers, and b83add3602 added `--ignore-signals`. Both are first in 26.05.0-rc1, so no release has neither.
25.11 still has the thread. We ask `sinfo --version`, once. `srun --help` would name the option itself, but the mocks of `srun` in older cases take every call for a step.
This was read in Slurm's source, and tested against a mock made after it. Only 22.05 was run for real.
