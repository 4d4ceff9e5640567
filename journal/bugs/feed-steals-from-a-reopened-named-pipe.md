# `feed-steals-from-a-reopened-named-pipe`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression; 10ef0cda holds. The program uses one named pipe for two samples, and opens it for the second while the first descriptor is still open. It counts 7376896 bytes of 22888896. For now `named-pipe-halts-the-job-when-its-writer-ends` gives status 125 too.

**Cause.** crates/streams/src/feed.rs (`draw`). The old descriptor's feed goes on reading the real pipe, and takes what the new descriptor should get. Read; the count fits it.

**Fix.** The feed no longer follows a named pipe's next writer, so [the bug that this was to mend](checkpoint-cuts-a-named-pipe-off-from-its-next-writer.md) is open again.

**Test.** `tests/bugs/cases/feed-steals-from-a-reopened-named-pipe`.
