# A retry read on in the shell's pipe

**Showed.** A job that had read half of a pipe was killed before any checkpoint. The same command, in the same pipeline, started afresh with the other half, and exited 0.

**Cause.** A command that was run again was assumed to have new pipes.

**Fix.** The notes of what was taken from a pipe, or released into one, are forgotten only if the command has another pipe now.

**Test.** `tests/bugs/cases/retry-reads-on-in-the-shells-pipe`.

**Cost.** It is a halt, since what the first launcher took has gone with it.
