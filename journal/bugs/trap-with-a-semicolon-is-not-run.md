# `trap-with-a-semicolon-is-not-run`

**Found by** the model that fixed [trap-on-a-variable-frees-the-same-command](trap-on-a-variable-frees-the-same-command.md).

**Showed.** A script has `trap 'touch one; touch two' USR1`, and no word that looks at a status. It and its run are warned. It is ended before the trap runs.

**Cause.** guard/heed.rs, `Text::traps`, splits the text at each `;`, and so misses the signal's name.

**While it was open.** No fix has been tried. `guard/trap.rs` reads such a trap rightly, and could serve here too. But the script would then go on under a rehearsal, which [has gaps](trap-with-a-loop-frees-the-same-command.md), where now it is safely ended.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/trap-with-a-semicolon-is-not-run`.
