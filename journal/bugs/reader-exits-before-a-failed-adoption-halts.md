# After a failed adoption, a reader can exit before the halt

**Found by** reading the page of [the halt at a late reset](failed-adoption-ends-the-program-at-a-late-reset.md).

**Showed.** The call for the rest has used the reset's error up. Before that thread ends the program, another reads the socket, finds its end and no error, and exits with 0.

**That is the program's own race.** Linux gives a connection's error once, to whichever call comes first. Natively the cut write returns its count, the next write takes the error, and the reader finds the same end.
So for a program that goes on after a short count, as stdio and every language's library do, the two runs are alike call for call. The case forces both, and compares them. A program that waits for its writer gives 125.

A program that gives up at a short count makes no next write. It meets the same state natively if the reset comes just before its write: a write that has not yet returned, a part of the reply, and then the end.
The one difference is that here the peer has had some of that write's bytes. So no program that is safe natively against a reset at any moment can be misled, unless it is safe only by the content of the reply.

| Weighed, and not built | Why not |
|---|---|
| Refuse a program with threads while one sends on TCP, and end it if the stop cuts such a send all the same | It is a closed rule. But such programs are promised to be adopted and to outlive a failure (`failed-adoption-cuts-write-short`), and it would end some that natively are right |
| Hold the other threads during the call for the rest | That needs a tracer that outlives `adopt`, which may have been killed. The call may also wait for the reader |
| `O_ASYNC` with `SIGKILL`, so that the reset itself ends the program | So would any byte that arrives |

**Test.** `tests/bugs/cases/reader-exits-before-a-failed-adoption-halts`.
