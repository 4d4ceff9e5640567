# forked-child-store-starves

**Showed.** A child's store to shared memory never took effect, while its parent kept changing the bytes beside it.

**Cause.** It needed the whole word to be as it had been 0.1 ms before.

**Fix.** A plain store replaces its own bytes whatever the word holds. An atomic one looks only at its own bytes.

**Test.** `tests/bugs/cases/forked-child-store-starves`. On a busy host it can hold without the fix, so see `forked-child-addition-starves` too.
