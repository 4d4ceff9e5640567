# `loop-over-a-stopped-runs-output-completes`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, a script with `set -e` has `while read line; do ...; done >out < <(tessellate run -- tool)`. The time limit's warning stops the run. The loop takes that for the end, the script takes its later steps, and Slurm says COMPLETED with 30 of 60 lines. Natively the time limit ends the script.

**Cause.** The guard took an ancestor that reads the output to get the status too. A shell that reads a process substitution never does.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). An ancestor that has the run's pipe as its input counts as a pipeline, and the script is ended. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/loop-over-a-stopped-runs-output-completes`.
