# Tracing let ignored signals cut a child's calls short

**Showed.** With the first tracer, a `SIGWINCH` or `SIGCHLD` cut a long `write` short, and failed `epoll_wait`.

**Cause.** Linux wakes a traced process even for a signal that it ignores.

**Fix.** Those signals are blocked during such calls (`sys/child/shield.rs`).

**Test.** `tests/bugs/cases/traced-child-is-cut-short`.
