# Reading ahead missed another process's stores to a mapping

**Showed.** Another process filled in a record through a shared mapping and said so through a named pipe. The program then read the old bytes.

**Cause.** A loan was recalled only if its file's size or time changed, and such a store need alter neither.

**Fix.** Every loan for reading comes back before the job hears by a stream or a signal: see [that fix and its
cost](read-ahead-gives-stale-bytes.md).

**Test.** `tests/bugs/cases/read-ahead-misses-stores-to-a-mapping`.
