# `new-thread-misses-a-pending-signal`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The main thread blocks a signal, which is pending for the process. It starts a short worker, which unblocks it. Natively the handler has always run by then. Here the worker often runs to its end without it.

**Cause.** crates/linux/src/signal/mod.rs:61 starts a thread with nothing in `maybe_pending`. The launcher pokes it only when it has heard of its arrival (launcher/src/live/mod.rs:295), and the thread does not wait for that.

**Fix.** The answer that makes a thread names the signals that are pending for it.

**Test.** `tests/bugs/cases/new-thread-misses-a-pending-signal`.
