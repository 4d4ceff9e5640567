# After a failed adoption, a late reset can still hide a write's count

**Showed.** As in [the first bug](failed-adoption-hides-a-count-at-a-late-reset.md), the connection fails in the two calls between the thread's `poll` and its call for the rest.

**Open.** The program gets the error in place of the count, and loses nothing else, where the reset is not put back:

| When | Why |
|---|---|
| A reply is unread, and the process has other threads | One of them might read while the reply is away, and lose it or get it twice. That is worse than a count, which after a reset does not tell what the peer has received |
| The unread reply is over a quarter of `SO_RCVBUF` | A new connection's window might not take it |
| The error is another, such as `ETIMEDOUT`, or the socket is not TCP | Only a reset can be made to order |
| The rehearsal fails: it takes four free descriptors, and a connection to the socket's own address | |
| The kernel's vDSO has no room for the code | It takes most of the padding that Linux 7.3 has |

Where it is put back, these differ from Linux:

- Putting it back takes some tens of calls. Another thread or process that uses the socket just then can find a clean end or `ENOTCONN`, or have a write accepted. Another process that reads just then can lose the reply, or get part of it twice.
- `getsockname` gives another port if the old one is taken, as that of an accepted socket is by its listener.
- The reply has lost any urgent mark and time stamps, and `TCP_INFO` is that of the new connection.

If the peer had shut its side down before the reset, the error is `EPIPE`, and is not put back. Each `read` and `write` then does as it would have, but `SO_ERROR` is 0 and `poll` lacks `POLLERR`.
A `sendfile` or a `splice` raises `SIGPIPE` then.

**Test.** `tests/bugs/cases/failed-adoption-hides-a-count-before-an-unread-reply` has the first two rows.
