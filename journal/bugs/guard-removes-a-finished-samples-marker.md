# `guard-removes-a-finished-samples-marker`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A loop does `run $s >$s.out && cat $s.out >>all && touch $s.done` for each sample that is not done. The run of a is stopped, and that of b finishes. At the script's end the guard removes b.done. So the next submission does b again: status 0, with b's rows twice. A regression.

**Cause.** crates/hosts/src/guard/steps.rs:79 (remove_empty) removes every empty file that was made after the unfinished run, also the marker, the empty result or the lock file of a step that has nothing to do with it. Only read; the control fits.

**Fix.** The guard removes nothing.

**Test.** `tests/bugs/cases/guard-removes-a-finished-samples-marker`.
