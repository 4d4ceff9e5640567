# `trap-that-requeues-is-cancelled`

**Found by** a model that tested the guard of scripts and wrote none of it.

**Showed.** A script whose trap stops its run and calls `scontrol requeue` was cancelled by the new guard.

**Cause.** Its text has no word that looks at a status, so it was taken for one that would go on blindly.

**Fix.** A script may also act if it has a trap for a warning, kills or requeues, or tests anything after the run. It is then only watched.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/trap-that-requeues-is-cancelled`.
