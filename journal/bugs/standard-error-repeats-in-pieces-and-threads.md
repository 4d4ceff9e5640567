# `standard-error-repeats-in-pieces-and-threads`

**Found by** a model that reviewed the first fix of [`standard-error-repeats-on-a-pipe`](standard-error-repeats-on-a-pipe.md).

**Showed.** In 0.3.0, lines came twice on a pipe. With the first fix, a progress bar that began like an undone line never appeared.

**Cause.** The start of such a line was held without a limit. Sockets, `sendfile` and `/dev/null` were handled wrongly too.

**Fix.** See [the rule](../failures/standard-error.md).

**Test.** `tests/bugs/cases/standard-error-repeats-in-pieces-and-threads`.
