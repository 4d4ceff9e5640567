# `closed-named-pipe-of-plain-gzip-halts-the-job`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** In a job with no directory, the program makes a named pipe, starts `gzip -dc FILE > PIPE &`, opens the pipe, reads only its first lines, and closes it after a checkpoint. `gzip` changes nothing. Natively, and here before, the status is 0. Now the job halts.

**Cause.** crates/origin/src/files/observed.rs:35 traces a command only if the program has a pipe open already, and a named one is opened after its writer starts. So feeds/ahead.rs:100 loses sight of it, and any early close halts. Only read; the control fits.

**Fix.** Every command of a job with checkpoints is followed.

**Test.** `tests/bugs/cases/closed-named-pipe-of-plain-gzip-halts-the-job`.
