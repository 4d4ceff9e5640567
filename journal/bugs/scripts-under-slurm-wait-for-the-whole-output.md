# `scripts-under-slurm-wait-for-the-whole-output`

**Found by** the model that rewrote the guard. It is a table of the ways in which other cases showed one bug.

**Showed.** Under a real Slurm, a script took its next step, or left half a result, after its run had stopped, halted or been refused.

**Cause.** Only a run in a pipeline of Slurm's had a guard, and its readers saw the end.

**Fix.** See [the design](../operating/overseeing-a-script.md).

**Test.** `tests/bugs/cases/scripts-under-slurm-wait-for-the-whole-output`.
