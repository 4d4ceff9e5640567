# `lastpipe-hides-a-stop`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** In a real Slurm, a script with `set -e` and `shopt -s lastpipe` has `tessellate run -- tool | while read ...; done >out`. The time limit's warning stops the run. The script takes its later steps, and Slurm says COMPLETED with 30 of 60 lines. zsh runs every pipeline so; that was not tried.

**Cause.** The script itself is the pipe's reader, and the guard took it to get the status.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). An ancestor that has the run's pipe as its input counts as a pipeline, and the script is ended. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/lastpipe-hides-a-stop`.
