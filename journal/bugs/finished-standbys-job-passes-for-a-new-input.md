# `finished-standbys-job-passes-for-a-new-input`

**Found by** a model that tested the fixes of the standby and wrote none of them. No release had it.

**Showed.** A node finished a job that removes its input, as gzip does. The same command, given for a new input of that name, exited with 0 and the old result.

**Cause.** The fix of `same-command-repeats-what-the-standby-finished` did not check the inputs that the job had used up.

**Fix.** It does, and refuses the command.

**Cost.** None.

**Test.** `tests/bugs/cases/finished-standbys-job-passes-for-a-new-input`.
