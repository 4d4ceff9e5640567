# After a failed adoption, a reset hid the bytes before it

**Showed.** An adoption was refused half way through a `recv` with `MSG_WAITALL`. After a reset the call failed, and never told of its bytes.

**Cause.** [The call for the rest](failed-adoption-hides-a-reset.md) used up the error, and could return only one of the two.

**Fix.** The thread [waits in `poll`](failed-adoption-makes-write-deaf-to-signal.md). If the socket has failed it returns the count, and the error stays for the next call.

**Test.** `tests/bugs/cases/failed-adoption-loses-bytes-before-a-reset`.

**Cost.** A reset in the instant between `poll` and the call needed [another fix](failed-adoption-hides-a-count-at-a-late-reset.md).
