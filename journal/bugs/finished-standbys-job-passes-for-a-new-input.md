# `finished-standbys-job-passes-for-a-new-input`

**Found by** a model that tested the fixes to reruns and the standby, and wrote none of them.

**Showed.** A program reads a file, writes its result and removes its input. A node finishes it after the launching machine is lost. The command is given for a new input of that name, and exits with 0 and the old result. No release had this.

**Cause.** The comparison for a job that has ended left out the inputs that it had used up.

**Fix.** `check_final_inputs` compares those too.

**Test.** `tests/bugs/cases/finished-standbys-job-passes-for-a-new-input`.
