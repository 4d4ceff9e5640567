# `own-closed-connection-blocks-a-resume`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program listens on a port that the kernel chose, and has answered one caller. It is stopped, and resumed at once. That halts with "Address already in use", though nobody has the port. A requeue or an engine's retry within a minute would fail so. Natively a new run gets another port.

**Cause.** The job's own closed connection is in TIME_WAIT, and crates/origin/src/files/sockets/restore.rs:80 binds once. Read, and the control confirms it.

**Fix.** If only closed connections hold the port, the restore waits for them to go.

**Cost.** Such a `resume` takes up to a minute longer, or two if a peer has not closed its end.

**Test.** `tests/bugs/cases/own-closed-connection-blocks-a-resume`.
