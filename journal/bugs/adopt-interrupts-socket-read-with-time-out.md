# adopt-interrupts-socket-read-with-time-out

**Showed.** `recv` on a socket with a time-out failed with `EINTR` at the adoption.

**Cause.** The list of calls that Linux ends so after any stop lacked those on sockets.

**Fix.** It has them now, and `epoll_pwait2` and `io_getevents`.

**Test.** `tests/bugs/cases/adopt-interrupts-socket-read-with-time-out`.
