# A MUNGE that Slurm does not use stopped every job

**Showed.** With `AuthType=auth/slurm` and `munged` only on the launcher's machine, no node could start.

**Cause.** [The handover](stranger-poses-on-slurms-streams.md) used MUNGE whenever it answered there.

**Fix.** It is not used if `slurm.conf` names another `AuthType`. That is then a cluster without MUNGE.

**Test.** `tests/bugs/cases/unused-munge-stops-slurm-jobs`.
