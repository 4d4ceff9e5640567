# A standby gave up if a listed host was down

**Showed.** The launcher's machine was one of the job's hosts, and the standby exited with "cannot reach n1".

**Cause.** An absent host was done without only under Slurm.

**Fix.** It is also done without, with a warning, whenever the hosts come from the job's record and not from the command line.

**Test.** `tests/bugs/cases/standby-halts-if-a-listed-host-is-down`.
