# failed-adoption-hides-a-reset

**Showed.** After a refused adoption, a half-done `recv` with `MSG_WAITALL` took a reset for a clean end of the stream.

**Cause.** The call that [finishes the transfer](failed-adoption-cuts-write-short.md) used up the socket's error, and dropped it.

**Fix.** An error of the connection is returned.

**Test.** `tests/bugs/cases/failed-adoption-hides-a-reset`.

**Cost.** The program got the error, and never the bytes that the call had already moved, until [a later fix](failed-adoption-loses-bytes-before-a-reset.md).
