# `reset-unix-connection-ends-cleanly-for-its-server`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** The job uploads 100 lines to a server on a Unix socket, which keeps what ends properly and drops what is reset. The program sends all again after an error, and the server may hear that twice. A worker is killed after 50 lines. The server sees a proper end, and keeps the half as a whole upload. The job says that the connection "is reset", sends again, and ends with 0. A native client that is killed gives the same end, but then its status shows it.

**Cause.** crates/origin/src/files/sockets/restore.rs:178 relies on SO_LINGER of zero, which does nothing on a Unix socket. Read; the outcome fits it.

**Fix.** Linux resets a Unix connection only if it is closed with bytes unread, and we cannot put any there. So a restore halts, before any file changes, once it has closed one on which the job had sent, which was not shut, and whose peer is another living process. It names the peer. `resume` goes on.

**Test.** `tests/bugs/cases/reset-unix-connection-ends-cleanly-for-its-server`.

**Cost.** A program that sends heartbeats over a Unix socket halts at a failure, even with `--reset-connections`.
