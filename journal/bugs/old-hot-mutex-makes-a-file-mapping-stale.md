# `old-hot-mutex-makes-a-file-mapping-stale`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Threads contend for a mutex in a mapped page, and are joined. The page is unmapped. The program maps a file privately and writable, gets the same address, and reads it. It rewrites the file with pwrite, and reads again. Natively it sees the new byte. Here it sees the old one in nearly every round, with status 0. Default placement shows it too, with one core a node.

**Cause.** crates/worker/src/prefetch/mod.rs:148 and :191-192. A load from a page that has a hot mutex, or that bounces, is served as a store, even if its mapping `copies_on_write`. Those marks outlive munmap. So the file's page is fetched for writing, and counts as a private store. Read, and confirmed by the control and by --no-read-ahead.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/old-hot-mutex-makes-a-file-mapping-stale`.
