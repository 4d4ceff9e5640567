# A write to a socket that closed raised SIGPIPE too soon

**Showed.** The peer of a Unix socket closed half way through one `write`, and SIGPIPE killed the program. Linux returns the count.

**Cause.** The part that failed raised the signal, which is right only for a pipe.

**Fix.** On a socket, [the rest of a call](write-to-a-reset-peer-hides-the-reset.md) never fails. It sends nothing.

**Test.** `tests/bugs/cases/write-to-a-closed-socket-signals-too-soon`.
