# A pipe that was open both ways repeated its output

**Showed.** With `3<>fifo`, a line reached the reader twice after a rollback.

**Cause.** Such a pipe is passed straight through, and only reads from it were logged.

**Fix.** A write to such a pipe is logged first as something that cannot be repeated.

**Test.** `tests/bugs/cases/two-way-fifo-repeats-output`.

**Cost.** Going back past such a write halts the job. Its bytes cannot be held instead: the program may be waiting for an answer to them, or read them back itself.
