# A hole in a mapped file filled the memory

**Showed.** Punching a hole in a 400 MiB file, of which two pages had been touched through a writable shared mapping, halted the job as out of memory.

**Cause.** The whole range was read again into the mapping.

**Fix.** Only the extents that have been touched are.

**Test.** `tests/bugs/cases/hole-in-mapped-file-fills-memory`.
