# `unnamed-machines-store-in-memory-confirms`

**Found by** the model that mended [store-in-memory-confirms-checkpoints](store-in-memory-confirms-checkpoints.md), whose case a warning satisfies.

**Showed.** Two nodes with their own boot ids, and their stores on tmpfs, confirmed a checkpoint.

**Cause.** Only mirrors looked at the kind of file system, and `fsync` succeeds on tmpfs.

**Fix.** `Store::open_on` refuses such a store, before it makes anything there.

**Test.** `tests/bugs/cases/unnamed-machines-store-in-memory-confirms`.
