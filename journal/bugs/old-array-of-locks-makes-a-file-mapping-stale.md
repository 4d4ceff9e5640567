# `old-array-of-locks-makes-a-file-mapping-stale`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Threads update an array of records, each with its own mutex. The program then maps a file there, privately and writable, and the threads only read it. It rewrites the file with pwrite. Natively the mapping shows that. Here some pages keep the old bytes, with status 0.

**Cause.** crates/worker/src/faults/stripes.rs:48-56 and :90. An array of locks, and a thread's last lock, are remembered after their mapping has gone. A plain load near that lock is then served by fetching the page for writing, and `suits` lets a private file through. The page is no longer clean, so it counts as a private store. Read, and confirmed by the control. The case has --no-read-ahead only to keep the prefetcher's like mistakes out. It shows without that too.

**Fix.** A record is taken with its lock only in anonymous memory.

**Cost.** An array of locks in a mapped file, or in a program's initialized data, is served by ordinary faults.

**Test.** `tests/bugs/cases/old-array-of-locks-makes-a-file-mapping-stale`.
