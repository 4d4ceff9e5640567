# An unfinished run never returns to its script

## The problem

A stop, a halt or a refusal gives a script a status that the native program would never have given. A script that ignores it uses half an output, or makes a marker by which the next submission skips the run.
A script that heeds it wants to try again or submit itself. Until 0.3.0 the guard told the two apart: it read the script's text, [rehearsed](rehearsing-a-script.md) copies of it under `ptrace`, and watched its next steps.

That did not converge. At 0.3.0 the guard had 2,825 lines, and the group `scripts` still had 9 open wrong answers, 3 more with no known fix, 8 lost jobs and a lost line of a log.
Three fixes for lost jobs were undone because each opened a wrong answer. The same processes and the same text can belong to a script that heeds and to one that does not, so no further guess could close both lists.

## The options

| Option | Figures | Verdict |
|---|---|---|
| Mend the guesses one at a time | Two rounds left the 21 cases above | No |
| Leave every script to itself | Any script without `set -e`, and any pipeline without `pipefail`, succeeds with half an output | No: a wrong default |
| End every script, unless it says that it checks | 226 lines added to `crates/` and 2,600 deleted; the guard fell to 657. 11 of the 12 wrong answers hold. The 9 other cases hold with the option | **Taken** |
| The same, and kill whatever catches SIGTERM | It would kill Snakemake with its lock held, and `make` before it deletes its target. Not built | No. Only a shell, or a process of one thread that is not `make`, is killed |

`--requeue` does the one thing that the example script used the status for. The promise `pipeline-cancels` let a script with `pipefail` go on, so `script-ends` has replaced it.

## What it costs

- 20 cases that held had scripts which retry, resubmit or trap. 15 now give `--script-checks-status`. The other 5 mixed such scripts with heedless ones, and give it only to the first kind.
- Users' copies of the old `assemble.sbatch` are cancelled where they were requeued. A notebook or a test suite inside a batch job is ended with its first unfinished run.
- `EXIT` traps do not run, and `exec > >(gzip >log)` loses its buffer.

Two wrong answers are left, and tests show that Linux alone gives both: [a warning that ends a `wait`](../bugs/warning-ends-a-scripts-wait-before-its-run.md), and [a driver with threads that catches SIGTERM](../bugs/driver-that-catches-sigterm-makes-its-marker.md).

## Finding the script

Slurm names its script's process. Elsewhere the first prototype took the topmost ancestor that began with the job's id, and `setsid -f` still escaped, since its child has no ancestors.
The script is now the user's oldest leader of a session that began with that id. LSF and Grid Engine give all tasks of an array one id, so "the job's id" alone would have ended another task's script. The task's number counts too.

## The warning

`--signal=USR1@600` reaches only a job's steps. Between two runs there are none, so the warning was lost, and an engine's retry used it up: [warning-between-runs-is-lost](../bugs/warning-between-runs-is-lost.md).

| Option | Verdict |
|---|---|
| Ask Slurm when the warning is due | `scontrol show job` of 22.05 does not show `--signal` |
| The launcher that is warned leaves a file | It misses a warning between runs, and leaves litter |
| The sentries pass it on | They exist only under `--binary`, with several nodes, and on nodes that may be lost |
| One step on the script's node blocks the signal, and later runs look for it in `/proc` | **Taken.** No file, no socket, and it ends with the script. It costs one step in each job that is not a plain `exec tessellate run` |

No run starts after the warning, even with `--script-checks-status`, so three cases of a retry send SIGTERM in its place. A cure was built and undone. Such a run started if a minute was left, and Slurm repeated the warning when half of the rest had passed.
The three cases then held with the warning. But they have no time limit, and neither has `engines-outlast-a-night`, where Snakemake's retries then undid the warning. To give a job with no limit one retry of 40 s should suit both, and is untested.

A signal that is sent to a launcher alone is no such warning, so a script may try again after it. The other schedulers signal the script itself, so it knows.
A warning before the script's first `tessellate` command still reaches nothing. With `--binary` around the whole script there is no such time.
A native step is not cut short by the warning, since it may be the last.

## In a real Slurm

The three cases `*-outlast-a-night` take one run through a lost node, a requeue, the loss of the script's node and a warning. They cover the documents' and examples' scripts, `exec`, `set -e`, a pipeline into `gzip`, `make` and Snakemake.
All go on but one, which the first trial found: under dash, as in a recipe of `make`, `RUN >FILE` halted after the loss of the script's node. It now [needs a second requeue](../bugs/file-that-dash-holds-halts-a-requeued-job.md).
A lost node and a requeue each took 9 to 14 s, a warning 4 to 12 s, and the loss of the script's node about 62 s. Nextflow was not run.
