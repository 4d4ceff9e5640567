# `remove` deleted a running job while etcd was away

**Showed.** It exited 0, having deleted the live job's stores and undo log.

**Cause.** Any error in reading the record was taken for damage, and two failed reads for silence.

**Fix.** Only a record that was read and is damaged may be watched for silence, and a launcher that answers is never removed. Any other failure to read refuses. So does a record in another format, which used to be removed with a warning.

**Test.** `tests/bugs/cases/remove-deletes-running-job-when-etcd-is-away`.

**Cost.** An unfinished job whose etcd is gone for good is removed only after its `record-location` has been deleted, as the message says.
