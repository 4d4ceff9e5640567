# `own-closed-connection-blocks-a-resume`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program listens on a port that the kernel chose, and has answered one caller. It is stopped, and resumed at once. That halts with "Address already in use", though nobody has the port. A requeue or an engine's retry within a minute would fail so. Natively a new run gets another port.

**Cause.** The job's own closed connection is in TIME_WAIT, and crates/origin/src/files/sockets/restore.rs:80 binds once. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/own-closed-connection-blocks-a-resume`.
