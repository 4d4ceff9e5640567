# `korn-shells-reader-sees-a-stopped-runs-end`

**Found by** the whole table of scripts, with `ALL=1`.

**Showed.** A Korn shell runs `set -eo pipefail; RUN | sort -o out`. The run stops, and `sort` leaves half a result.

**Cause.** That shell joins a pipeline by sockets, whose two ends have different names, so the guard finds no reader.

**Open.** To take every process whose standard input is a socket for a reader was tried, and did not make the case hold, so the cause is not confirmed. Asking `sock_diag` for the peer has not been tried.

**Test.** `tests/bugs/cases/korn-shells-reader-sees-a-stopped-runs-end`.
