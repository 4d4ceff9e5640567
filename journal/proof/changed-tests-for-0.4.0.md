# Are the tests as strict as at 0.3.0?

[Ending a script](../operating/ending-a-script.md) and [going on only if all is as it was](../failures/all-as-it-was.md) changed what many cases expect.
One who had changed none of them checked that each still forbids the wrong answer, and still goes on once the option or word is given.

## What was checked

| What | How | Result |
|---|---|---|
| The 107 changed files of tests and tools | Read | No case is deleted, and no limit or seed has changed. See below for the rest |
| The 9 deleted unit tests | Their names and assertions were read | Each went with its code |
| The 37 losses and wrong answers that have left the lists | Ran on 0.3.0, with today's `lib.sh` | 35 are present. `resume-brings-back-the-front-before-a-redirection` fails there by waiting for its refusal. One held: see below |
| 198 cases about files, streams and the same command that take a halt for a pass | Ran, and the 91 that ended so ran on 0.3.0 too | 6 that had gone on now passed by a refusal |
| 143 cases that may meet a refusal and have gates of their own | Ran, and read each word that a refusal named | 2 were refused over their gates |
| The words that `lib.sh` declares for all | Searched, and by the runs on 0.3.0 | No case was found whose subject they excuse. The two that list a file `more` declare their own |
| The 8 limits that are losses or wrong answers | Read beside their `natively-` cases | Each has one. That for the line on a server appends where the rollback puts the program, not at its end: a program that writes no more would natively keep the line |
| The old README's known issues | Read against the lists | Each that has gone has a case that must hold, but for the refusal over a repointed link. That one and six more are now the rule, and nine about scripts need `--script-checks-status` |

**The weak tests were those that nobody had changed.** A diff cannot show them. To compare verdicts between releases does.

## Made stricter

- `binary-runs-share-one-job`, and the second half of `hard-link-is-split-by-recovery`, were refused for a gate that had appeared, and showed nothing. They declare their gates, and the first no longer takes a refusal.
- `rerun-command-repeats-its-standard-error` held on 0.3.0 in 5 of 5 runs, since a checkpoint followed the command at once. A second trial kills the worker while the command runs, and fails there.
- Ten cases about fronts, the job's name, an optional input and a dropped sample took any 125. Each now checks the reason, and that the job goes on once all is as it was. An eleventh checks the reason.

## Looser, and left so

- **The promise `little-memory` is narrower:** a job may halt with 1 MiB of each node to spare, or a thousandth of one of over 4 GiB. [The search for zeroes samples](../memory/a-full-cluster.md), so that the halt comes in seconds. It is not among the three that the rules replace.
- `deleted-shared-log-halts-a-recovery` and `linked-appended-file-halts-a-recovery-on-nfs` were about a needless halt, and now allow that very halt, if it changes nothing and `--keep-new-files` goes on. So does `comparing-a-mapping-slows-the-job-in-silence`, where a warning was enough. Jobs that ran unattended now need a person.
- The two cases about an untraced `kill 0` allow a halt. Only the one on a terminal tries a way on.
- `look-at-another-status-lets-a-script-use-half-an-output` now gives its script a scheduler's log. With another file there, a retry is refused once the script has written to it.
- 68 cases that had four cores each now run three to four cores, where a race is less likely.
