# many-forked-children-halt-the-job

**Showed.** 300 forked children under `ulimit -n 512` halted the job.

**Cause.** Each runner took two of node 0's descriptors, and nothing limited their number.

**Fix.** It takes one. `fork` fails with `EAGAIN` and a warning at three quarters of the launcher's limit, or at the limit on threads. A node 0 whose limit is far lower than the launcher's can still run out.

**Test.** `tests/bugs/cases/many-forked-children-halt-the-job`.
