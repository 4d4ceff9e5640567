# After a failed adoption, a signal did not end a write

**Showed.** An adoption was refused half way through a `write`. A later signal, whose handler has `SA_RESTART`, did not make that return.

**Cause.** [The call for the rest](failed-adoption-cuts-write-short.md) had moved nothing, so the kernel restarted it.

**Fix.** The thread waits in `poll`, which no handler restarts, and makes that call only once it can move something (`sys/src/frozen/rest.rs`).
A signal that comes during the pause ends the wait too.

**Test.** `tests/bugs/cases/failed-adoption-makes-write-deaf-to-signal`.

**Cost.** The descriptor's number is looked up again after the wait, so if another thread has closed it meanwhile, the call returns its first count.
