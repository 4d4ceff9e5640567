# `rerun-ignores-variables-that-look-like-lsfs`

**Found by** the model that led the fixes, from the list of known issues.

**Showed.** Under LSF, a solver takes the steps of its line search from LS_STEPS. It is stopped, and submitted again with another number. It ends with status 0 and the old one. The case sets LSF's variables by hand.

**Cause.** Under LSF, every name that began with `LS_`, `EGO_`, `SBD_` and so on was taken for the scheduler's.

**Fix.** No pattern is left but that of our own variables. The names of Open MPI and PMIx are those that `mpirun` 4 and 5 set. LSF's are from its published names, and were not checked against a real LSF.

**Test.** `tests/bugs/cases/rerun-ignores-variables-that-look-like-lsfs`.

**Cost.** A site's own `LSB_` variable that differs between submissions refuses the same command, which names it. `env -u NAME` hides it. Another size of an MPI job now counts too.
