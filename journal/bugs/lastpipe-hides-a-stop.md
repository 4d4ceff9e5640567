# `lastpipe-hides-a-stop`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** In a real Slurm, a script with `set -e` and `shopt -s lastpipe` has `tessellate run -- tool | while read ...; done >out`. The time limit's warning stops the run. The script takes its later steps, and Slurm says COMPLETED with 30 of 60 lines. zsh runs every pipeline so; that was not tried.

**Cause.** The script itself is the pipe's reader, and crates/hosts/src/slurm/pipeline.rs:102 takes it to get the status. It is the cause of loop-over-a-stopped-runs-output-completes, for a plain `|`. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/lastpipe-hides-a-stop`.
