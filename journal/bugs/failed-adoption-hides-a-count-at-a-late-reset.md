# After a failed adoption, a late reset hid a write's count

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** An adoption was refused half way through a write. The peer reset the connection between the thread's `poll` and its call for the rest. The program got the error, and never the count.

**Cause.** That call uses the error up, and [can return only one of the two](failed-adoption-loses-bytes-before-a-reset.md). Linux returns the count and leaves the error for the next call.
Once a stop has ended the first call, the rest takes a new one, and no check before that is in one step with it. So either that call must spare the error, or the error must be put back.

**Fix.** A wrong answer is worse than none. If that call has used the error up, the thread [ends the program](failed-adoption-ends-the-program-at-a-late-reset.md) with 125 and one line (`FAILED` in `sys/src/frozen/rest.rs`).
That is so for every error from `ENETDOWN` on, which were all returned before. TCP's error is `EPIPE` if the peer had shut its side down first. A second `poll` tells that from the program's own `shutdown`, after which it gets its count.
A reset before the first `poll` still gives the count, and then the error.

**Built, and taken out.** Commit 0035994f, "Put a late reset back, so that a mended write returns its count", put the reset back on the very socket, in a file of 187 lines.
The thread copied the unread reply, disconnected the socket, and connected it to a listener of its own. From there it sent the reply and a reset, and then returned the count. It rehearsed all that on a new socket first.
We had written here that nothing could put an error back: we had thought of connecting the socket to itself, and not to another. It lost since it narrowed the bug, and was not exact:

- The count was still hidden with [an unread reply](failed-adoption-hides-a-count-before-an-unread-reply.md) in a program with threads, with a reply over a quarter of `SO_RCVBUF`, with another error such as `ETIMEDOUT`, or without four free descriptors. Our users' programs all have threads.
- It took some tens of calls. Meanwhile another thread could see the stream end, and another process could lose the reply or get it twice.
- The socket could get another port, and the code took most of the vDSO's padding.

| Tried on a reset connection | Result |
|---|---|
| A `send` of no bytes first, or `sendmmsg` | Each uses the error up |
| `setsockopt` of `SO_ERROR` | `ENOPROTOOPT` |
| `connect` to `AF_UNSPEC`, which sets `ECONNRESET` on a live connection | Sets nothing on a closed one |
| `recvmmsg`, which stores the error of a later message in the socket | Leaves `EFAULT`. No message can be made to fail with `ECONNRESET` |
| Returning the count alone | The next `read` finds a clean end, which [hides the reset](failed-adoption-hides-a-reset.md) |

| Weighed, and not built | Why not |
|---|---|
| A socket filter that drops resets from the check until the call | On Linux 7.3, `SO_ATTACH_FILTER` on TCP gave an ordinary user `EPERM`. It would also be on the path of every mended write, which would have to become a loop of calls that do not wait, and `sendfile` has no flag for that |
| Return the count, and `dup2` a socket that has just been reset over the descriptor | A duplicate misses the error, and a reply that came before the reset can no longer be read |
| Refuse a program while a thread sends on TCP | `/proc` does not show the call of a running thread, so the stop can still cut one. And such programs could no longer be adopted |
| Leave such a send with its short count, as `SIGSTOP` does | Every failed adoption would then cut it, where now it takes a reset within two calls |

**Test.** `tests/bugs/cases/failed-adoption-hides-a-count-at-a-late-reset`, and [what the program finds afterwards](failed-adoption-tells-a-late-reset-wrongly.md).
