# `advised-script-completes-after-a-stop`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** In a real Slurm, a script follows that advice: `trap : TERM; tessellate run -- tool >out; next step`. The time limit's warning stops the run with 143. The next step takes half of the output, and Slurm says COMPLETED. Natively the time limit ends the script, with TIMEOUT. The script does ignore a status, but only the advice and the early stop make that matter.

**Cause.** Only a run with a pipe got a guard.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). A script that never looks at a status is ended before its next step, with SIGKILL if its trap does nothing. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/advised-script-completes-after-a-stop`.
