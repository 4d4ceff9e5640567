# `guard-kills-a-trap-that-saves-the-checkpoint`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. `trap 'kill -USR1 $p; wait $p; cp -a job saved; exit' TERM USR1; RUN & p=$!; wait`. The warning comes, the run stops, and the script is killed before it copies the job, which would then go with the node's scratch disk. So it is with a trap for USR1 alone. With 9886dfa4 both copied it.

**Cause.** crates/hosts/src/guard/rehearsal/mod.rs, `compare`: both copies are already inside the trap, so its steps pass for a success's, and the verdict is Passes. Read, and the control fits.

**Fix.** A script whose text traps a warning is not rehearsed.

**Cost.** [Such a script can make a marker](script-that-asks-a-question-makes-its-marker.md).

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/guard-kills-a-trap-that-saves-the-checkpoint`.
