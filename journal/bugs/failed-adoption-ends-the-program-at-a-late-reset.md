# After a failed adoption, a late reset ends the program

**Showed.** An adoption fails half way through a transfer. The connection fails between the thread's `poll` and its call for the rest, which is two calls long. The program is ended with 125, where it should go on.

**Cause.** That is on purpose. The call has used the error up, and the program could be told only the count or only the error.

**No known fix.** [The wrong answer's page](failed-adoption-hides-a-count-at-a-late-reset.md) has all that was tried. Natively the first call is never cut, so there is no such gap.

The thread makes three or four calls from the failed one to `exit_group`, and none waits for a reader: if standard error is a full pipe, the line is left out.
Until the last of them other threads run on, and one that reads the socket finds its end and no error. So does another process that shares the socket, at any later time.
The status is 125 unless such a thread exits first, [as it can natively](reader-exits-before-a-failed-adoption-halts.md).

**Test.** `tests/bugs/cases/failed-adoption-ends-the-program-at-a-late-reset`.
