# `korn-shells-reader-sees-a-stopped-runs-end`

**Found by** the whole table of scripts, with `ALL=1`.

**Showed.** A Korn shell runs `set -eo pipefail; RUN | sort -o out`. The run stops, and `sort` leaves half a result.

**Cause.** That shell joins a pipeline by sockets, whose two ends have different names, so the guard finds no reader.

**Tried first.** To take every process whose standard input is a socket for a reader was tried, and did not make the case hold, so the cause is not confirmed. Asking `sock_diag` for the peer has not been tried.

**Fix.** `sock_diag` gives the peer, and which way each end is shut down. The first try had failed since a socket seems open both ways, and a process that holds both ends is no reader.

**Cost.** A kernel without `unix_diag` behaves as before.

**Test.** `tests/bugs/cases/korn-shells-reader-sees-a-stopped-runs-end`.
