# `childs-vector-store-tears-a-shared-word`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked child stores two aligned words of shared memory at once, as compilers do for neighbouring fields. Its parent stores whole values to the second word, and reads it. Natively it only ever finds a value that was stored. Here it finds halves of two.

**Cause.** crates/worker/src/guest/child/shared.rs (commit) stores to the words after the first only the bytes that differ from the child's copy, whatever the others hold by then. Only read; the control fits.

**Fix.** The operand's span is worked out from the registers, and all of its bytes are stored in each word that has changed. A masked store goes by whole elements.

**Test.** `tests/bugs/cases/childs-vector-store-tears-a-shared-word`.
