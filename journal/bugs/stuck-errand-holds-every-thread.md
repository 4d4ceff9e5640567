# `stuck-errand-holds-every-thread`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A critical section reads a mapped file whose server has stopped giving data. The visit is called back, and on its next try the thread no longer needs that page. No thread waits for the server. The next checkpoint then stops them all for as long as it is away. After 45 s, `status` says only "running".

**Cause.** The visit's errand stays (crates/worker/src/visits/host.rs:97), so its host is never idle. Settling has no deadline (crates/worker/src/checkpoint/mod.rs:120; crates/launcher/src/epoch/rounds/take.rs:123). Read. The launcher's stacks showed only that read to be stuck, and not the cut.

**Fix.** One function, `is_quiet` in `worker/src/threads/mod.rs`, says that a node has stopped, for checkpoints and forks. It counts errands, so the stop runs out of patience and the checkpoint is put off. No errand begins during a stop.

**Test.** `tests/bugs/cases/stuck-errand-holds-every-thread`.

The case relies on a race to leave an errand behind, and in one run of the gate none of its 120 trials did, so it had no verdict. In six runs each, 31 of 380 trials left one at 4890b782, and 25 of 448 at 5bcd38a0.
So a job can miss by chance. Such a job is now followed by another, up to three. Any trial that finds the threads standing still fails the case at once, as before.
