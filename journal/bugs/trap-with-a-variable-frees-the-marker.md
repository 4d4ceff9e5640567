# `trap-with-a-variable-frees-the-marker`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** A script has `trap 'touch $PWD/warned' USR1`, or a trap whose message has the word "exit". Its run is stopped, and it makes its marker beside 30 of 60 lines. The next submission skips the run and gives 0. It is no regression.

**Cause.** guard/trap.rs: `may_run` grants every use of a program if the trap has a `$`, and a quoted or echoed "exit" counts as the command. Read, and the control fits.

**Fix.** A word with an expansion grants only an argument that ends in its last name, if that is spelt out. `exit` counts only as a command's first word. `touch $name` has [its own page](trap-on-a-variable-frees-the-same-command.md).

**Cost.** None is known.

**Test.** `tests/bugs/cases/trap-with-a-variable-frees-the-marker`.
