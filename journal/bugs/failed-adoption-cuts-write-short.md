# A failed adoption cut a write short

**Showed.** After an adoption that was refused or killed, the native program's blocking write returned a short count. One that did not check lost the rest.

**Cause.** The kernel ends such a call when its thread is stopped. Only the job went on with it.

**Fix.** As soon as such a thread has stopped, it is pointed at a few bytes in its vDSO, which make the call for the rest and return the sum
(`sys/src/frozen/rest.rs`). That needs nothing more of `adopt`. A later adoption takes the thread out of there again. `pwritev2` is now known too.

**Test.** `tests/bugs/cases/failed-adoption-cuts-write-short`.

**Cost.** That code had no unwind table [at first](cancel-after-failed-adoption-skips-destructors.md).
