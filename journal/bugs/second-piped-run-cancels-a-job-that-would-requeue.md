# `second-piped-run-cancels-a-job-that-would-requeue`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm, a script with `pipefail` runs `tessellate run -- tool | gzip` for two samples at once, and requeues itself on 143. The time limit's warning stops both. The job should be requeued. It is cancelled at once, and nothing goes on until somebody submits it again.

**Cause.** The second guard could not trace a script that the first was tracing, and took that for a ban on `ptrace`.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). The first guard watches the script for all unfinished runs, and later ones tell it of theirs. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/second-piped-run-cancels-a-job-that-would-requeue`.
