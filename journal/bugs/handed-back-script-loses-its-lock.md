# `handed-back-script-loses-its-lock`

**Found by** a model that tested the guard of scripts and wrote none of it.

**Showed.** Under `--binary`, a program took a `lockf` lock and replaced itself by a shell. The shell ran without the lock, and an update was lost.

**Cause.** The new handing back of such a script ends the job, and that drops its record locks.

**Fix.** A program that has asked for a record lock keeps its script in the job.

**Test.** `tests/bugs/cases/handed-back-script-loses-its-lock`.
