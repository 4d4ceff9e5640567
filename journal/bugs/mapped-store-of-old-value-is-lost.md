# A store of the old value was lost

**Showed.** Another process rewrote a record, the program stored what it had read before, and the file kept the other's.

**Cause.** Stores were found by comparing a page with what it held when it was read.

**Fix.** A small mapping is [direct](mapping-misses-other-processes-stores.md), so each store is made on the file. A large one is read afresh only after a child or under a lock:
see `copied-mapping-misses-other-processes-stores`.

**Test.** `tests/bugs/cases/mapped-store-of-old-value-is-lost`.
