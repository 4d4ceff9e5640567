# `requeued-job-leaves-its-old-mirrors`

**Showed.** in a real Slurm, a job is stopped, and finishes on other nodes. The mirrors on its first nodes still hold its memory. It names them in a warning.

**Cause.** while the job waits they are its second copy, so they must stay. Afterwards Slurm lets it start nothing on those nodes.

**Seen.** every time. Control: it holds with CONTROL=1, where the job comes back to the same nodes.

**Open.** Three fixes were weighed, and none was built. Emptying the mirrors at the stop leaves a confirmed checkpoint with one copy. A job of ours on each former node would spend its user's allocation unasked, and waits for as long as that node is busy. The user's next job there could sweep up those that the state directory knows to have finished, but may never come. Only a process on a node can empty its disk, so no other way is known.

**Test.** `tests/bugs/cases/requeued-job-leaves-its-old-mirrors`.
