# After a failed adoption, a late reset hides a write's count

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** An adoption is refused half way through a write. The peer resets the connection between the thread's `poll` and its call for the rest. The program gets the error, and never the count.

**Cause.** That call uses the error up, and [can return only one of the two](failed-adoption-loses-bytes-before-a-reset.md).

**Open.** No fix is possible. Linux returns the count and leaves the error for the next call. Once a stop has ended the first call, the rest takes a new one, and no check before that is in one step with it. So either that call must spare the error, or the error must be put back. Each way was tried on a reset connection:

| Tried | Result |
|---|---|
| A `send` of no bytes first, or `sendmmsg` | Each uses the error up |
| `setsockopt` of `SO_ERROR` | `ENOPROTOOPT` |
| `connect` to `AF_UNSPEC`, which sets `ECONNRESET` on a live connection | Sets nothing on a closed one |
| `recvmmsg`, which stores the error of a later message in the socket | Leaves `EFAULT`. No message can be made to fail with `ECONNRESET` |
| Returning the count alone | The next `read` finds a clean end, which [hides the reset](failed-adoption-hides-a-reset.md) |

These were weighed, and not built:

| Way | Why not |
|---|---|
| Return the count, and `dup2` a socket that has just been reset over the descriptor | A duplicate misses the error, and a reply that came before the reset can no longer be read |
| Disconnect the socket, connect it to itself and reset that | That too drops the unread reply |
| Refuse a program while a thread sends on TCP | `/proc` does not show the call of a running thread, so the stop can still cut one. And such programs could no longer be adopted |
| Leave such a send with its short count, as `SIGSTOP` does | Every failed adoption would then cut it, where now it takes a reset within two calls |

The error is the least harmful of these answers: after a reset, a count does not tell what the peer has received. The gap is two calls long.

**Test.** `tests/bugs/cases/failed-adoption-hides-a-count-at-a-late-reset`.
