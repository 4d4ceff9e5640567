# `finished-retry-of-a-script-is-cancelled`

**Found by** a model that tested the guard of scripts and wrote none of it.

**Showed.** A `--binary` command was tried again with one more option, and finished. The new guard cancelled the Slurm job all the same.

**Cause.** The wrapper named no job, so its attempts were compared by their whole command lines.

**Fix.** It names its script's identity.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/finished-retry-of-a-script-is-cancelled`.
