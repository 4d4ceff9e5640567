# `fork-behind-a-stuck-call-holds-every-thread`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** One thread is in a call to a file server that has stopped. Another forks. Every thread then stands still for as long as the server is away. After 45 s, `status` says only "running", and nothing is on standard error. Natively (NATIVE=1) the others go on.

**Cause.** `stop_other_threads` (crates/worker/src/threads/fork.rs:32) waits without limit for the stuck thread to park, with the rest parked. Read, and confirmed by the control.

**Fix.** A freeze gives up after 10 s, and is then refused until the late threads have come out, as a checkpoint's stop is. Its patience doubles each time, so slow calls cannot keep it off for ever.

**Test.** `tests/bugs/cases/fork-behind-a-stuck-call-holds-every-thread`.

**Cost.** The fork itself still waits for the stuck call.
