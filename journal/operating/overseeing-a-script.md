# Overseeing a script

**Since 0.4.0 no script is read, traced or rehearsed:** see [ending-a-script](ending-a-script.md).

**Problem.** A stop, a halt and a refusal are ends that the native program would not have had. Fifteen cases showed a script going on past one, and succeeding with half an output.
[The first guard](stops-in-scripts-and-pipelines.md) acted only where it could see that a pipeline hid the status, and the wrapper only where a job's directory named the run. Each unknown was taken for safe.

**Decision.** A run is unfinished unless it says otherwise to its overseer, which is the wrapper or the guard. It waits for the overseer before it exits, and the overseer has copies of its pipes.
The guard then does two separate things:

| | What it rests on | If that is wrong |
|---|---|---|
| The script cannot exit with 0 until the same job has finished | `ptrace` of the script, which replaces the argument of its `exit_group` | Without `ptrace`, a pipeline's script is ended at once, and any other is left alone |
| The script is ended before its next step | The shell's text has no word that looks at a status | A later step runs, or a retry is lost. The job still fails |

**Options that lost.**

- *End every script, as the time limit would.* It needs no guess. But the released example requeues itself on 143 only if it has had no SIGTERM, and Snakemake's retry would die.
- *Only watch.* No job is COMPLETED, but `run >out; rm in` loses the input.
- *Cancel by `qdel` or `bkill`.* Three more commands that only mocks would test, and `scancel` itself fails while the controller is down. Replacing the status needs no scheduler.
- *Die of SIGTERM instead of exiting with 143,* so that `make` deletes its target. A shell between the two turns that back into 143, and Python would see -15.
- *Let readers finish,* as before. `| sort -o out` then leaves a valid half, which the next submission skips. Now they have their 20 s to take and pass on what there is, and get SIGTERM.
  A compressor loses its buffer by that, so `resume` asks how much has arrived. The same command gives all of it again.

**A wrong guess.** The wrapper was believed to hold a run's pipes by holding its exit. It held the first thread, which has none.

## Judging steps, and not text

Testers got round the text three times, each with one more everyday word. So the text now decides only how soon a script is ended. The guard follows every call of one that goes on,
and the launcher tells it which files the job has written and read. No step can read or move the first, or remove the second.

| Option | Why it lost |
|---|---|
| Let such a script change no file at all, and read no text | Snakemake deletes a failed rule's outputs and writes its own records before it tries again. Scripts log a line before they requeue |
| A real parser for the shell | Four dialects, `source`, `eval` and Python. To look at a status is not yet to act on it |
| Take every file for the run's that changed while it ran | It needs nothing from the launcher, but would take in an engine's other rules |
| Fail the read, and let the script go on | `cat a b >all` would go on with `b` alone |
| Fail the removal of an input, and let the script go on | Built. A loop then [added its next sample to the old one](../bugs/kept-input-joins-the-next-samples.md) |
| Remove the empty files that the script has made meanwhile | Built. It took [a finished sample's marker](../bugs/guard-removes-a-finished-samples-marker.md) |
| Let a shell write no file once `$(...)` has had the output | Built. It ended [a retry that opened its log](../bugs/retrys-own-log-kills-its-script-in-silence.md) |

No watching of calls can tell `date >done` from `|| date >failed`. [A rehearsal](rehearsing-a-script.md) often can.
