# `standbys-command-asks-its-own-machines-server`

**Found by** the model that fixed `standby-asks-its-own-machines-server`, and one that then read that fix.

**Showed.** After a takeover, a command that connected to 127.0.0.1 or to a socket in `/run` got the answer of the node's server, and the status was 0. So did the program itself, in `/run`.

**Cause.** A command's `connect` was not followed. A socket's path was judged as a file's, and all of `/run` passes for the system's own.

**Fix.** The observer reports the address of each `connect`, `sendto`, `sendmsg` and `sendmmsg`. One rule, `check_peer`, judges the program's and the commands'. Loopback and every Unix socket halt the job, unless the program or a descendant has bound it, or it only gives names or takes logs.

**Cost.** Such a job needs `resume`. So does one whose command tries its own server before that has bound its address. The program no longer halts at a server that its command has started.

**Test.** `tests/bugs/cases/standbys-command-asks-its-own-machines-server`.
