# Holding a repeated command to a native run

[The same command](same-command.md) was to be refused on any difference that the job saw. Testing from outside found over twenty that it was not refused on.
Most had one of two causes. A fact was forgotten, as an input was once the job wrote it. Or a path skipped the comparison, as a requeue and an ended job did.

## Decisions

Options without a figure were only reasoned about.

**Descriptors** are compared by a table of the pairs that may go on. Each restore used to make the best of what it was given, which suits only `resume`.

**A requeue** may be another turn of a loop, so it is held to children's inputs. To hold it to everything would lose a night to another task's log in a listed directory.
Only its own script can make it mean another turn. So a name that the job looked for counts if its directory has changed since the script began, and listings do not count.

**Children's outputs** could be saved or only hashed. Saving would bring a deleted one back, but a child's writes give no warning, and its file may be a log that others share.
They are hashed, and the job is refused without them.

**An awaited file** cannot simply be refused: it is promised, and most of our tests stop a job at such a gate.

- *Tested, or looked for twice* was the old rule. It took an optional input for a gate.
- *The thread slept between its looks* would refuse `until [ -e gate ]; do :; done`.
- *A name is dropped once another is looked for twice* was built, and failed: dash looks for each command twice.
- *The thread has not read, written or computed for a second since* is the rule. It is checked until the thread finds the file, since a stop may come before the evidence.

We look for a name just before the real call does. A file that came in between seemed to have been done without, so a call that succeeds is followed by a second look.

**Variables** are excused by exact name. The list will lack some that a site or a later Slurm sets, and the same command is then refused and names them. A requeue is excused all of Slurm's.
LSF keeps its prefixes, since we have no LSF to take a list from.

**Times** of inputs cannot count, since `fopen` asks for them and scripts stage files again. Only the order within one stem does.

## The oracle

`tests/reruns` draws a program, its redirections, a stop or a kill, a change and a way of going on. It runs that natively too. Two native outcomes are accepted:
killed there and given again, or given only after the change. The second is what undoing the job's files amounts to, and they differ for a program that appends.

Of the first 100 draws, release 0.2.0 gets 20 wrong: 14 with status 0, and the rest by changing files before it refused. With every case from outside holding, 26 of 200 were still wrong.
Four of those were the oracle's own faults. It does not draw pipes that end early, a new `$TMPDIR`, variables or upgrades.

A later campaign drew 3,000 new seeds, from 41090000: 1,970 went on, 1,023 were refused, 6 halted, and [one was wrong](../bugs/rerun-ignores-a-name-that-the-job-claimed-and-freed.md).
After that fix, and nearly all that followed, 1,000 of those seeds, from 41090600, gave 652 that went on, 348 that were refused, and none wrong.
