# `opening-a-named-pipe-overtakes-written-lines`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program makes 10,000 small writes to a file, and then opens a named pipe, at which another process waits. That process wakes, and finds the file some hundreds of bytes short. On Linux it is always whole. No fault is needed.

**Cause.** `will_serve` (crates/origin/src/files/loans/mod.rs:220) brings writes on loan home before an `open` only if that has O_CREAT or O_TRUNC. Confirmed: with `--no-file-loans` it is whole.

**Fix.** One table with no wildcard says which calls can tell another process (`origin/src/files/telling.rs`), and both loans and copied mappings ask it. Every `open` and every call on a socket can.

**Test.** `tests/bugs/cases/opening-a-named-pipe-overtakes-written-lines`.

**Cost.** An `open` for reading now ends the loans for writing, and saves the stores to large shared mappings.
