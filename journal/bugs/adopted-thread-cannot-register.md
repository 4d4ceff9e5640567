# adopted-thread-cannot-register

**Showed.** `rseq` failed in a thread that was made before the adoption.

**Cause.** That of [adopt-aborts-program-that-is-making-a-thread](adopt-aborts-program-that-is-making-a-thread.md).

**Fix.** The same.

**Test.** `tests/bugs/cases/adopted-thread-cannot-register`.
