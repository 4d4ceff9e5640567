# `threads-that-wait-at-their-limit-stall-the-job`

**Found by** a test of the first fix for [`waiting-threads-count-twice-against-the-limit`](waiting-threads-count-twice-against-the-limit.md), at the very limit and on busy cores.

**Showed.** Under `ulimit -u 2048`, a job with 1,530 waiting threads stalled for 35 s, lost a healthy node, and then halted with "cannot start a thread".

**Cause.** The program made threads faster than the launcher's pool gave its own up. The pool then waited for a thread on the very thread that hears the nodes, which had the news that would have freed one.

**Fix.** A call that makes threads waits until the pool is out of its way. Near the limit only the thread that deals the turns adds to the pool, and it tries again later if it cannot.
The pool also goes by the program's peak, since a worker keeps the hosts of threads that have exited.

That still stalled in five runs of ten on very busy cores, where it poked each call only once and did not count the pokes under way. It now counts those, and repeats one that has had no effect.

**Test.** `tests/bugs/cases/threads-that-wait-at-their-limit-stall-the-job`.
