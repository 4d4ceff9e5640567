# Saving a mapping read all of it

**Showed.** A program that stored two bytes in a mapped file larger than the cluster's memory halted as out of memory at its exit.

**Cause.** The save read the whole mapping, which filled every page that nobody had touched.

**Fix.** It reads only pages that have content, as a move by `mremap` does.

**Test.** `tests/bugs/cases/shared-mapping-is-read-whole-at-exit`.
