# An early standby gave the last job's status

**Showed.** A standby started over 10 s before `run`, in a directory that held last night's job. It gave that job's 0, and tonight's gave 7.

**Cause.** After 10 s it took a finished job of its own directory for the one that it was meant for.

**Fix.** A standby that is early and one that is late see just the same, so no rule can give both the right status. It now answers only for a job that was not over when it came.
Otherwise it waits a minute for a new one, and then halts, as it already did for another directory's job.

**Test.** `tests/bugs/cases/early-standby-gives-the-last-jobs-status`.

**Cost.** A standby that starts after its job has ended gives 125 after a minute, where it gave the status after 10 s. Its message says that plain `resume` gives the status.
