# `one-long-write-fills-writable-mapping`

**Found by** a model that looked for why `long-write-fills-writable-mapping` held.

**Showed.** One `writev` of 160 MiB, to a file that is mapped shared and writable, halted a job of 64 MiB as out of memory.

**Cause.** Every page that a write covers was brought in first, so that no other thread could see the new bytes early.

**Fix.** A write that covers more than an eighth of a node's budget stops the other threads instead, and patches only the pages that have been touched.

**Test.** `tests/bugs/cases/one-long-write-fills-writable-mapping`.

**Cost.** The job stands still during such a write.
