# After a failed adoption, a late reset was told at the wrong call

**Showed.** After [a reset just behind the thread's `poll`](failed-adoption-hides-a-count-at-a-late-reset.md), a duplicate of the socket read a clean end.
If the peer had shut its side down first, or the socket was a local one, the write raised `SIGPIPE`, which Linux keeps for the next write.

**Cause.** The call for the rest had sent nothing itself. Such a call uses the error up, or raises the signal.

**Fix.** If the error is used up, the program [is ended](failed-adoption-ends-the-program-at-a-late-reset.md). The rest of a write to a socket is sent with `MSG_NOSIGNAL`. A second adoption lets a thread that has just used an error up run on, where it dropped that error.

**Test.** `tests/bugs/cases/failed-adoption-tells-a-late-reset-wrongly` compares all that the program finds with a run that has no adoption: over IPv4, IPv6 and a local socket, with a reply and with a second thread. Only a late reset may halt it instead.
