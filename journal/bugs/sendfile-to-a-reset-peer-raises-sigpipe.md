# sendfile-to-a-reset-peer-raises-sigpipe

**Showed.** A `sendfile` whose peer reset the connection half way killed the program, where Linux returns the count.

**Cause.** [The fix for short counts](checkpoint-cuts-sendfile-short.md) calls again, and that call found the socket broken.

**Fix.** Only a call that has sent nothing raises `SIGPIPE`.

**Test.** `tests/bugs/cases/sendfile-to-a-reset-peer-raises-sigpipe`.
