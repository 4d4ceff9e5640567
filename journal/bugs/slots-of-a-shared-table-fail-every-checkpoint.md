# `slots-of-a-shared-table-fail-every-checkpoint`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Tasks write their own slots of one table of 50 MB, which needs no lock. The job has written its slot, and closed the file. While another task writes on, every checkpoint fails. A stop then saves nothing, and resume halts since both have changed the file (tried).

**Cause.** A checkpoint did without a torn file only if the job had locked it or mapped it.

**Fix.** An older file that the job has edited in place is treated likewise from then on, if others wrote it both before and after the cut, and the job has not since.

**Cost.** No checkpoint has a copy of such a file until the job writes it again.

**Test.** `tests/bugs/cases/slots-of-a-shared-table-fail-every-checkpoint`.
