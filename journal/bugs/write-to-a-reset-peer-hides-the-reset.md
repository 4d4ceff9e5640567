# A write to a peer that reset the connection hid the reset

**Showed.** The peer reset a connection half way through one `write`. The next `read` saw a clean end of the stream.

**Cause.** A large write is sent in parts. The part after the reset used up the socket's error, and the call returned its count.

**Fix.** The origin is told which sends are the rest of a call. It makes none once the socket has failed. If one is waiting then, and takes the error,
that is kept for the next read, write or `SO_ERROR` (`origin/src/files/sockets/late_error.rs`). `sendmsg`, `sendmmsg` and `sendfile` go the same way.

**Test.** `tests/bugs/cases/write-to-a-reset-peer-hides-the-reset`.

**Cost.** One more `poll` for each part but the first.
