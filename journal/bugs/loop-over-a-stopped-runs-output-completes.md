# `loop-over-a-stopped-runs-output-completes`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, a script with `set -e` has `while read line; do ...; done >out < <(tessellate run -- tool)`. The time limit's warning stops the run. The loop takes that for the end, the script takes its later steps, and Slurm says COMPLETED with 30 of 60 lines. Natively the time limit ends the script.

**Cause.** crates/hosts/src/slurm/pipeline.rs:100-103 assumes that "an ancestor that reads the output gets the status too". A shell that reads a process substitution never does. Read, and it fits the run: the guard says nothing.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/loop-over-a-stopped-runs-output-completes`.
