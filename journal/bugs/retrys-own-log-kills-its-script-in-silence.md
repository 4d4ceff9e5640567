# `retrys-own-log-kills-its-script-in-silence`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** `for i in 1 2 3; do x=$(tessellate run ... 2>err.$i) && break; done`, and the run is stopped. The script gets SIGKILL as it opens err.2 for the very retry. So it does with `x=$(/usr/bin/time -o FILE tessellate run ...)`. The new table's "writes any file" admits the end, but no line on the script's standard error says why. If the run's own is a pipe, there is none anywhere. A regression: both scripts used to finish.

**Cause.** crates/hosts/src/guard/steps.rs:33 takes each opening to write for a use of the output. The guard speaks only on the run's standard error, and mod.rs:132 closes that if it is a pipe. Only read; the control fits.

**Fix.** The rule against writing after `$(...)` is gone.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/retrys-own-log-kills-its-script-in-silence`.

**Cost.** A script that ignores that status can write half an output again.
