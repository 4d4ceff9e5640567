# `script-is-ended-before-it-submits-itself`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. Each of these scripts submitted itself after a stop with 9886dfa4. Now it is ended first, so the chain of jobs breaks: one that counts its tries with `$(cat tries)`, one that asks `$(tessellate status)`, one that submits through `ssh head "..."`, and one that calls a helper.

**Cause.** crates/hosts/src/guard/rehearsal/calls.rs:123, `command`: a pretended command prints nothing, so the failed copy takes the branch of a success, and the verdict is Passes. step.rs:44, `comes_back`, sees no `qsub` inside one word or a helper. Read, and the control fits.

**Fix.** [A rehearsal](../operating/rehearsing-a-script.md#a-wrong-guess) shows nothing if a copy has read a command's output, looked at a file or branched on a command's status.

**Cost.** [Such a script can make a marker](script-that-asks-a-question-makes-its-marker.md).

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/script-is-ended-before-it-submits-itself`.
