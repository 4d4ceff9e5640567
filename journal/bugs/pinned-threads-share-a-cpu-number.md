# Pinned threads were told the same CPU number

**Showed.** A program pinned one thread to each CPU and took `sched_getcpu` for its index. Some shares of the work were never done.

**Cause.** `sched_setaffinity` was ignored, and the number was made up from the thread's id and node.

**Fix.** The origin keeps each thread's mask, which new threads and children inherit and any thread may set. `getcpu` answers with a core in it, and
`sched_getaffinity` with the mask. Threads are placed as before.

**Test.** `tests/bugs/cases/pinned-threads-share-a-cpu-number`, and `tests/guests/affinity.c`.

**Cost.** A thread's first `getcpu` on a node asks the origin, and so do both affinity calls.
