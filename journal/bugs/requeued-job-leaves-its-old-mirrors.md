# `requeued-job-leaves-its-old-mirrors`

**Showed.** in a real Slurm, a job is stopped, and finishes on other nodes. The mirrors on its first nodes still hold its memory. It names them in a warning.

**Cause.** while the job waits they are its second copy, so they must stay. Afterwards Slurm lets it start nothing on those nodes.

**Seen.** every time. Control: it holds with CONTROL=1, where the job comes back to the same nodes.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/requeued-job-leaves-its-old-mirrors`.
