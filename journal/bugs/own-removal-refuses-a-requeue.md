# `own-removal-refuses-a-requeue`

**Found by** a model that wrote none of the code, in the promise check with `--unattended`.

**Showed.** [The same refusal](own-removal-refuses-the-same-command.md) ended a job that Slurm had requeued.

**Cause.** The same. The notes do not mend it, since they can be lost with the machine, and a sync of each would double the cost of a change of name.

**Fix.** A requeue also goes on if the log shows a change of the job's in that directory, and nothing has changed it since the script began. Names that have come or gone are judged in the same way.

**Test.** `tests/bugs/cases/own-removal-refuses-a-requeue`.
