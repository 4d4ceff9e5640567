# Rehearsing a script

**Since 0.4.0 no script is read, traced or rehearsed:** see [ending-a-script](ending-a-script.md).

**Problem.** [The guard](overseeing-a-script.md) let a script go on if its text had any word that looks at a status. Three open cases then made a marker, or wrote half of `$(RUN)`, and the next submission gave 0.
Yet 0.2.0 promises that the example requeues itself, that an engine tries again, and that a script with `pipefail` is cancelled only if it ends with 0 too early.

**Decision.** A script that would end with 0 takes no step that it would also have taken after a success. That is the promised rule, applied before the harm.

To know, the guard has each of the run's ancestors fork, by `ptrace`, while the launcher waits. The copy is told that its child has ended, and its own status is told to the next one up.
It has descriptors of its own, each command that it starts ends at once, and each change to a file is only noted. A call that is not on a list ends the rehearsal.

| Rehearsal | What it shows |
|---|---|
| With the run's status | Whether the script fails by itself, and its steps |
| With 0 | Which of those are a success's too. If this one fails, the script needs its commands' real effects, and the rehearsal is not believed |
| Every other command fails too | Whether its steps depend on that, as in `grep -q whole log \|\| scontrol requeue` |
| With SIGTERM | Its traps, which a time limit would have let run |

No shell is named anywhere. `set -e`, `pipefail`, functions, `source`, `timeout`, `make` and Python all just run. A script of one line takes about 0.3 s, with its refused run.

| Option | Why it lost |
|---|---|
| End every script without `--script-checks-status` | The simplest, but it breaks all three promises |
| Let a script change no file until the job has finished | It ends `until RUN; do date >>tries; done`, and Snakemake |
| Undo the script's changes when it fails | That would take back a checkpoint that it had copied to safety, or its count of tries |
| Run a copy in step with the real script, until they differ | `s=$?; date >>log; [ $s = 143 ] && requeue` differs only after its first change |
| End at once whatever does the same in both | It ends `RUN; [ -e out ] \|\| sbatch $0`. So a `resume`, a requeue, the same script's submission and the very same command count as acting on the run |

## A wrong guess

The rehearsal was meant to take the text's place. A tester then found eight regressions in twenty minutes, seven of them in its verdict.

| It was wrong | Because | Now |
|---|---|---|
| To let a script go on | Two copies differ by chance, as in a time or the order of a pipeline's commands. Or both fail, since `cp` was pretended | It excuses no script that the text would end |
| To end one | `$(cat tries)` was empty, so the copy never came to its `qsub`. Or both were inside a trap, or differed only in what they wrote | It ends one at once only if the copy asked nothing of a command or a file, wrote the same, and traps no warning |

## What is not shown is held

That cure took each doubt for safe, so `echo $(date)` anywhere [freed a marker](../bugs/harmless-words-free-the-marker.md). Now a guess can only give leave. Each of the run's ancestors is judged apart.

| Problem | Answer |
|---|---|
| `$(cat tries)` is empty, so no copy reaches its `qsub` | One more pair of copies hears "1" from each command |
| `grep` and `touch` are both commands that a success leads to | A command without leave really runs, and is ended at its first change to a file or call to a server |
| No copy sees inside a helper | A real `qsub` of the same script, or a requeue, always has leave |
| Copies differ by chance | A difference must come twice, once on each side of the other copy |
| A real step has an answer in its words, so no copy took it | It needs two of three signs: the script heeds the run, a like step has leave, and no like step is a success's |
| Both copies are inside a trap | A third gets the signal. If the trap's text exits, all of its steps have leave, and otherwise those that the text names |
| `echo $? >>log` freed all that follows | It frees what comes before it, and before a later command that names that file |

Letting a copy's commands really run on a private view of the files was not built: `cp` of an assembly would copy it into memory, and a command with threads cannot be followed.

**What is left.** A script that cannot be traced, an engine with threads, and one whose copy dies of a guess are believed.
A step before a reaction has leave: `s=$?; touch done; exit $s` cannot be told from an engine's wrapper that writes its record, unless the text skips the run by that very name.
