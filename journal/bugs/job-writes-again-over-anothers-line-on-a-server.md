# `job-writes-again-over-anothers-line-on-a-server`

**Found by** a review of what [a fix on local disks](late-write-to-a-file-that-goes-back-is-lost.md) leaves.

**Showed.** A job has written all of its output to a file on a server. After a rollback another machine appends a line, and the job writes its own again over that. Without the failure the line would have come after the job's.

**Cause.** Lines in the way were set aside only if this machine's cached length showed them.

**Fix.** Until the job has passed its old end, the server is asked for the length before a write, at most every 200 ms. A line that comes among closer writes is written over natively too.

**Cost.** Up to five flushes a second for each such file, while the job catches up.

**Test.** `tests/bugs/cases/job-writes-again-over-anothers-line-on-a-server`.
