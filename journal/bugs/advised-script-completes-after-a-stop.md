# `advised-script-completes-after-a-stop`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** In a real Slurm, a script follows that advice: `trap : TERM; tessellate run -- tool >out; next step`. The time limit's warning stops the run with 143. The next step takes half of the output, and Slurm says COMPLETED. Natively the time limit ends the script, with TIMEOUT. The script does ignore a status, but only the advice and the early stop make that matter.

**Cause.** crates/hosts/src/slurm/pipeline.rs:43 starts a guard only for a pipe. The advice says nothing of `set -e` or `|| exit`. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/advised-script-completes-after-a-stop`.
