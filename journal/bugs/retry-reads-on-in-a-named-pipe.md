# A retry read on in a named pipe

**Showed.** A job had read half of a named pipe that the shell held. The retry started afresh with the rest, and exited 0.

**Cause.** A named pipe was always taken to have a new writer.

**Fix.** It counts as new only if it is another inode.

**Test.** `tests/bugs/cases/retry-reads-on-in-a-named-pipe`.

**Cost.** A job without a checkpoint that has read from a named pipe is refused even if the writer has started again, since nothing shows that. Make the pipe anew, or remove the job.
