# `status-lists-a-thread-that-cannot-be-moved`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** The program forks. `status` lists the child's thread like any other. `migrate` of it waits 30 s, and then says only that it has not moved.

**Cause.** crates/worker/src/guest/mod.rs:242-244 drops the request for a forked child in silence. crates/launcher/src/control.rs:183 repeats it every millisecond until its patience ends. Read; the outcome fits it.

**Fix.** `migrate` refuses a forked child's thread at once, and says why.

**Test.** `tests/bugs/cases/status-lists-a-thread-that-cannot-be-moved`.
