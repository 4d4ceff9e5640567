# A read-only private mapping missed writes, beside a writable one

**Showed.** A file had two private mappings, and one was writable. After `pwrite`, the read-only one kept its old bytes.

**Cause.** Once any private mapping of a file had been writable, all were taken to hold stores, so
[only their clean pages were dropped](bug-private-mapping-misses-own-writes.md).

**Fix.** A read-only mapping can hold stores only if it has lost the right to write. So the file is marked when one does.

**Test.** `tests/bugs/cases/private-mapping-misses-writes-beside-a-writable-one`.

**Cost.** One more call to the origin for such an `mprotect`, and so for each library that is loaded.
