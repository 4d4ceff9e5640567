# `trap-on-a-variable-frees-the-same-command`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A script has `trap 'touch $name' USR1`, and its next step after the run is `touch $marker`. The run stops, and the marker is made. The next submission skips the run, and gives 0 with 30 of 60 lines. So it is with `>$name` and `>$marker`.

**Cause.** guard/trap.rs: a variable may be any word, so every `touch` at the head of a rehearsal is taken for the trap's.

**Fix.** Each place in the trap's text gives leave for one step, unless the trap has a loop or calls a function twice. [Those, and a branch that is not taken](trap-with-a-loop-frees-the-same-command.md), are left.

**Cost.** A trap that names a program once and runs it twice through a variable, as in `c=cp; $c a x; $c b x`, may be ended at the second.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/trap-on-a-variable-frees-the-same-command`.
