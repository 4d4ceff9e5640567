# `doubt-over-a-command-halts-the-job`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A checkpoint lets a command finish. The program then sends it a signal that it would have caught, or waits for an end that a timer might have brought. It was told of an ordinary end.

**Cause.** The command has ended, so [what it would have done](command-that-ran-ahead-is-seen-to-end-early.md) cannot be known.

**Fix.** The job halts, and `--rerun-children` goes on.

**Cost.** Those halts.

**Test.** `tests/bugs/cases/doubt-over-a-command-halts-the-job`.
