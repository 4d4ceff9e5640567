# `fork-behind-a-stuck-call-holds-every-thread`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** One thread is in a call to a file server that has stopped. Another forks. Every thread then stands still for as long as the server is away. After 45 s, `status` says only "running", and nothing is on standard error. Natively (NATIVE=1) the others go on.

**Cause.** `stop_other_threads` (crates/worker/src/threads/fork.rs:32) waits without limit for the stuck thread to park, with the rest parked. Read, and confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/fork-behind-a-stuck-call-holds-every-thread`.
