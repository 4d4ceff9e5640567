# `make-keeps-a-stopped-runs-half-target`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** In a real Slurm, the script is `exec make`, and a recipe is `tessellate run -- tool >out`. The advised `--signal=USR1` stops the run. `make` keeps the half target. The next submission says "up to date", and is COMPLETED with 30 of 60 lines. The stopped job is never taken up. Natively the time limit's SIGTERM reaches `make`, which deletes the target.

**Cause.** Slurm's warning reaches only the steps. The launcher exits with 143 and does not die of a signal, so `make` took it for an ordinary failure.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). The guard sends SIGTERM to the `make` that started the run, before that sees the run's end. It is known by `MAKELEVEL`. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/make-keeps-a-stopped-runs-half-target`.
