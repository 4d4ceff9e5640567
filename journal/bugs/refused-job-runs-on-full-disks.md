# A job that was refused for full disks ran the second time

**Showed.** A job whose mirrors were all full was refused. When the command was repeated it ran, and could never commit.

**Cause.** The refusal looked only at the first epoch.

**Fix.** It holds for any job that has no checkpoint yet.

**Test.** `tests/bugs/cases/refused-job-runs-on-full-disks`.
