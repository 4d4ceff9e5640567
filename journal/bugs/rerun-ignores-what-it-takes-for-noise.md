# A rerun ignored what it took for noise

**Showed.** The same command gave the old answer after a new file in a sticky directory, a new `part1.out`, another length for `hits.out` or for a listed file, and another time.

**Cause.** Each was excused as unlikely to matter.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs. So do the length and time of a file that was asked about.

**Test.** `tests/bugs/cases/rerun-ignores-what-it-takes-for-noise`.

**Cost.** More refusals of the same command. `tessellate resume` and a requeue go on.
