# A checkpoint cut a `sendfile` short

**Showed.** A program that was blocked in one `sendfile` to a socket got a short count when a checkpoint came.

**Cause.** The origin's call ends with a count when it is interrupted, and that was passed on as the result.

**Fix.** For a socket the call goes on from that count, as `write` does.

**Test.** `tests/bugs/cases/checkpoint-cuts-sendfile-short`.

**Cost.** A `sendfile` that moves less than was asked takes one or two more calls to the origin.
