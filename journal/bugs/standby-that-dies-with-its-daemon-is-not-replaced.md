# `standby-that-dies-with-its-daemon-is-not-replaced`

**Found by** the promise check.

**Showed.** A node had taken a job over. A restart of its service killed the daemon and the new launcher, and no other node went on.

**Cause.** The kernel closed the lifelines in good order, which the daemons took for the end of the job.

**Fix.** A launcher that is a deputy must say farewell. Without that, each daemon starts a deputy, which goes on if the brief is still there. The brief's sweeper outlives a launcher that is killed alone, so a job that its user has killed stays so: `killed-standby-is-not-replaced` holds it to that. A deputy also leaves a brief before it claims the record.

**Cost.** None.

**Test.** `tests/bugs/cases/standby-that-dies-with-its-daemon-is-not-replaced`.
