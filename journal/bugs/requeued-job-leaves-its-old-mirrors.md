# `requeued-job-leaves-its-old-mirrors`

**Showed.** in a real Slurm, a job is stopped, and finishes on other nodes. The mirrors on its first nodes still hold its memory. It names them in a warning.

**Cause.** while the job waits they are its second copy, so they must stay. Afterwards Slurm lets it start nothing on those nodes.

**Seen.** every time. Control: it holds with CONTROL=1, where the job comes back to the same nodes.

**Fix.** Only a process on a node can empty its disk, and Slurm lets only a job onto one. So a job that ends, or is removed, submits one for each node that it cannot reach: one core, in any of that node's
partitions, which runs `tessellate forget` (`hosts/slurm/janitor.rs`). It is the store's own step, so a store that a later epoch has used refuses. If Slurm does not take the job, the warning stays. So it does for a node that is out of service:
that job would stay in the queue, and scripts wait for the queue to empty.

**What else was weighed.** Emptying the mirrors at the stop leaves a confirmed checkpoint with one copy. Encrypting them, and destroying the key, needs a place for that key which outlasts the job's directory: that is
the mirrors. The user's next job there could sweep them up, but may never come.

**What failed.** The job first had `--export=NONE`, for which Slurm logs the user in to learn their environment. A login that [waited a minute for a lock](../proof/logins-of-the-tests.md) then failed the case. The job now takes the launcher's environment.

**Cost.** A second of one core for each former node, which the user did not ask for. The memory stays for as long as that job waits, and for good if the node is down or the binary is removed first.
Under other schedulers the warning is all that there is.

**Test.** `tests/bugs/cases/requeued-job-leaves-its-old-mirrors`.
