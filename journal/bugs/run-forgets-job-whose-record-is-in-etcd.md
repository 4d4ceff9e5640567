# `run` forgot a job whose record was in etcd

**Showed.** A `run` that was refused left `resume` unable to find the job. With another key, or none, it was not refused, and deleted the stopped job's checkpoints.

**Cause.** `run` deleted `record-location` first, and never read the record that it named.

**Fix.** `launcher/src/earlier.rs` looks at both the directory's own record and the one that the command names, before it changes anything. It also refuses a directory whose last status tells of checkpoints that neither record knows, and `resume` does the same.

**Test.** `tests/bugs/cases/run-forgets-job-whose-record-is-in-etcd`.
