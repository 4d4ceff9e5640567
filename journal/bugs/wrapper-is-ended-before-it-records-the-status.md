# `wrapper-is-ended-before-it-records-the-status`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A wrapper of Cromwell's form has `(RUN); echo $? >rc.tmp; sync; mv rc.tmp rc`. With 9886dfa4 a stop left 143 in rc. Now the script is ended first and there is no rc, for which such an engine waits. Cromwell itself was not run.

**Cause.** crates/hosts/src/guard/rehearsal/step.rs:17: a Step::Change is only a name. What the copies write is not compared, so the verdict is Passes. Read, and the control fits.

**Fix.** [A rehearsal](../operating/rehearsing-a-script.md#a-wrong-guess) shows nothing if the two copies write other bytes to their files.

**Cost.** Such a script can make a marker too.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/wrapper-is-ended-before-it-records-the-status`.
