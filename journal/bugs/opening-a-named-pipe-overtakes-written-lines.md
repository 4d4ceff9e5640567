# `opening-a-named-pipe-overtakes-written-lines`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program makes 10,000 small writes to a file, and then opens a named pipe, at which another process waits. That process wakes, and finds the file some hundreds of bytes short. On Linux it is always whole. No fault is needed.

**Cause.** `will_serve` (crates/origin/src/files/loans/mod.rs:220) brings writes on loan home before an `open` only if that has O_CREAT or O_TRUNC. Confirmed: with `--no-file-loans` it is whole.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/opening-a-named-pipe-overtakes-written-lines`.
