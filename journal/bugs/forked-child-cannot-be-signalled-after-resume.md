# A command could not signal a forked child after a resume

**Showed.** A job with a forked child was stopped and resumed. A command's `kill` of that child then failed, or would have hit whoever had the pid by then.

**Cause.** A new launcher cannot have the old pid for the child's placeholder.

**Fix.** The commands of a job that can be resumed are traced. The tracer offers each `kill` to the origin, which takes it if the pid is that of such a child, and posts the signal itself.
Process groups, `sigqueue`, and a child that has since started a program are not covered. For other senders see `outsider-cannot-signal-child-after-resume`.

**Test.** `tests/bugs/cases/forked-child-cannot-be-signalled-after-resume`. It now sends a real signal too.

**Cost.** Each `kill` of a command's waits for the launcher once more.
