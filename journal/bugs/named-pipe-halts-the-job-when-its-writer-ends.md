# `named-pipe-halts-the-job-when-its-writer-ends`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression; 10ef0cda holds. The program makes a named pipe, has one command write to it, and reads it to its end. Nothing fails. The job halts: "cannot pass on a child's output: Bad file descriptor". The fix's own case hides this, since it accepts status 125.

**Cause.** crates/streams/src/feed.rs. `rest_if_done` makes `writer` an O_PATH descriptor, and the next `pump` calls `fill`, whose first line asks for F_GETPIPE_SZ of it. Read; the error fits it.

**Fix.** The feed no longer follows a named pipe's next writer, so [the bug that this was to mend](checkpoint-cuts-a-named-pipe-off-from-its-next-writer.md) is open again.

**Test.** `tests/bugs/cases/named-pipe-halts-the-job-when-its-writer-ends`.
