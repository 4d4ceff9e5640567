# `trap-with-a-loop-frees-the-same-command`

**Found by** the model that fixed [trap-on-a-variable-frees-the-same-command](trap-on-a-variable-frees-the-same-command.md).

**Showed.** As trap-on-a-variable-frees-the-same-command, but the trap has its `touch $name` in a loop, or in a branch that is not taken.

**Cause.** guard/trap.rs: the text does not show how many of a rehearsal's first steps are the trap's.

**While it was open.** Counting the places in the trap's text was built, and mends a trap with neither. A loop's turns and a branch depend on values that the text lacks. Nor does a copy without the signal show where the trap ends, since the real script may have that trap due already.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/trap-with-a-loop-frees-the-same-command`.
