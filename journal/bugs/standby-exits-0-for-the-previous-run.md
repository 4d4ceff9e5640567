# A standby exited with the status of the key's last job

**Showed.** While tonight's job was starting its nodes, its standby said that the job had finished, and exited 0.

**Cause.** The finished job's record stayed in place until the new job's nodes were up.

**Fix.** `run` replaces a finished record with a blank one before it starts any node. That reads as no record, so the standby waits. For one that comes before `run` itself, see [the next page](standby-before-run-exits-0.md).

**Test.** `tests/bugs/cases/standby-exits-0-for-the-previous-run`.
