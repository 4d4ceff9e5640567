# `job-that-waits-for-its-record-is-taken-for-stuck`

**Found by** a test of the operator's tools.

**Showed.** A program that computes all the time runs with --stop-if-stuck. Its record's server stands still for longer than that limit, but far less than --max-wait. The job should wait and go on. It says "the program has made no progress", and exits with 124, which is never requeued. The stop can take no checkpoint, so the work since the last is lost too. With the manual's 30m, an outage of 31 minutes is enough.

**Cause.** crates/launcher/src/stuck.rs:33 (`Work::of`) leaves out only time between epochs, and a node's silence. Without the record no lease is granted, so the threads stand, but the epoch lasts and the samplers go on counting `watched_micros`. outage.rs:37 then exits, since the job is stopping. Read.

**Fix.** The count starts again whenever the launcher has no lease.

**Cost.** A program that is stuck across such an outage is stopped later.

**Test.** `tests/bugs/cases/job-that-waits-for-its-record-is-taken-for-stuck`.
