# One read of a resized pipe was still short

**Showed.** As in [the first bug](read-of-a-finished-commands-output-is-short.md), after `F_SETPIPE_SZ`: 2,000 of 4,000 bytes from a pipe of one page, and half of a pipe of 1 MiB.

**Cause.** Four times one page is too little for the spool's margin. And where the kernel refused a larger pipe, the spool made do with the old size.

**Fix.** The size follows from the margin. If the kernel refuses it there is no spool, and checkpoints wait for the command, as they used to.

**Test.** `read-of-a-resized-pipe-is-short`.
