# `warning-kills-a-run-without-checkpoints-and-its-script-completes`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** Slurm's warning killed the program of a job that takes no checkpoints, and its script went on with half an output.

**Cause.** Our steps heard the warning, and the launcher passed it to the program, which natively is in no step.

**Fix.** A signal that only the nodes have had stops the job, or does nothing.

**Test.** `tests/bugs/cases/warning-kills-a-run-without-checkpoints-and-its-script-completes`.
