# `stop-leaves-a-target-that-the-program-made-again`

**Found by** the model that was fixing `stop-under-make-loses-all-work`, as it tried that fix.

**Showed.** A program opens its output anew for each part. As the job is stopped, an engine deletes that output, and the program makes it again before it stands still. The stop leaves that stump, which `make` takes for finished, and saves it as the whole output.

**Cause.** A loss was noted only if the name was still missing at the cut.

**Fix.** If a stop finds an output that the command names deleted, and made again by the job since the signal, it takes no checkpoint, and removes the stump. [A later fix](stop-leaves-a-stump-once-a-child-has-run.md) sees any output.

**Cost.** That stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/stop-leaves-a-target-that-the-program-made-again`.
