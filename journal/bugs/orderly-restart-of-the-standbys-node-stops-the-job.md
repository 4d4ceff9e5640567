# `orderly-restart-of-the-standbys-node-stops-the-job`

**Found by** a model that tested batch jobs and the standby, and wrote none of the code.

**Showed.** A node had taken a job over, and its service was restarted by `SIGTERM` to all of its processes. The job stopped, and stood still until `resume`.

**Cause.** The new launcher took that signal for its user's wish, and said farewell to the daemons.

**Fix.** A deputy whose stop came within two seconds of a standing daemon's `SIGTERM` still takes its checkpoint. It then keeps the record and its brief, and ends without a farewell, so another node goes on. Over ssh and under Slurm the job still stops, since such a signal may be the scheduler's.

**Cost.** A stop of the user's that happens to meet a node's warning is not heeded.

**Test.** `tests/bugs/cases/orderly-restart-of-the-standbys-node-stops-the-job`.
