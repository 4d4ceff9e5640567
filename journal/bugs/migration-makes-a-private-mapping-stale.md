# `migration-makes-a-private-mapping-stale`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** Threads use a scratch buffer, which is then unmapped. The program maps a file privately and writable, gets the same addresses, and reads it. Its thread migrates. It rewrites the file with pwrite, and reads the mapping again. Natively no page is old. Here many are, though nothing ever stored to them. The status is 0. The case moves the thread with `tessellate migrate`, to be sure of the moment. With default options, one thread whose heap outgrew its node showed the same in 3 of 3 runs.

**Cause.** A migrating thread takes its working set along: the addresses that it once waited to write. Nothing forgets them at munmap. crates/worker/src/prefetch/arrival.rs:40 fetches them for writing, whatever is mapped there now. That ends their being clean, so they count as private stores, and `discard_unchanged` (crates/linux/src/files/mapped.rs:374) leaves them. Confirmed: it holds with --no-read-ahead, which turns that fetch off.

**Fix.** In the protocol, so that it holds for every prefetch: a clean page stays clean through a transfer for writing, unless a thread is waiting to write it or the node knows that it has no file (`staying_clean` in crates/protocol/src/coherence/requester.rs). The guessers were left alone: most run on a node that has no rights yet, and so cannot know what is mapped.

**Cost.** The first real store to such a page asks its home again. `Response` has one more field.

**Test.** `tests/bugs/cases/migration-makes-a-private-mapping-stale`.
