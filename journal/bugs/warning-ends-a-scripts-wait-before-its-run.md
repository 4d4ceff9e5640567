# `warning-ends-a-scripts-wait-before-its-run`

**Found by** the model that fixed [trap-on-a-variable-frees-the-same-command](trap-on-a-variable-frees-the-same-command.md).

**Showed.** A script traps the warning, and has `RUN & wait`. The warning reaches it before the run, and ends the `wait`. It makes its marker and gives 0. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** The guard acts only when the run ends.

**While it was open.** No fix is possible. When the script makes its marker and ends, the run is healthy and has had no signal. It is then like any script that takes other steps beside a run in the background, which must not be held. Natively it makes the same marker.

**Natively.** [natively-a-warning-ends-a-scripts-wait](natively-a-warning-ends-a-scripts-wait.md) runs that.

**Test.** `tests/bugs/cases/warning-ends-a-scripts-wait-before-its-run`.
