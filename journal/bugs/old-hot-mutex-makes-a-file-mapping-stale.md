# `old-hot-mutex-makes-a-file-mapping-stale`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Threads contend for a mutex in a mapped page, and are joined. The page is unmapped. The program maps a file privately and writable, gets the same address, and reads it. It rewrites the file with pwrite, and reads again. Natively it sees the new byte. Here it sees the old one in nearly every round, with status 0. Default placement shows it too, with one core a node.

**Cause.** crates/worker/src/prefetch/mod.rs:148 and :191-192. A load from a page that has a hot mutex, or that bounces, is served as a store, even if its mapping `copies_on_write`. Those marks outlive munmap. So the file's page is fetched for writing, and counts as a private store. Read, and confirmed by the control and by --no-read-ahead.

**Fix.** A load from a private mapping of a file is never pinned for writing (`Faults::fault_in`). The guess of a store becomes a prefetch, which makes a dirty page writable as before, and leaves a clean one clean: see [migration-makes-a-private-mapping-stale](migration-makes-a-private-mapping-stale.md).

**Test.** `tests/bugs/cases/old-hot-mutex-makes-a-file-mapping-stale`.
