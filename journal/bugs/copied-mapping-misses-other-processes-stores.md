# A copied mapping missed another process's writes

**Showed.** Another process changed a large file that the program had read through a shared mapping. The program went on seeing the old bytes.

**Cause.** A copy was read again only after a child or a lock.

**Fix.** The origin looks at the size and time of each mapped data file after any call that may bring news, and every 20 ms. If another process has changed one,
a thread stops the others, saves the mapping and drops its pages before the program goes on. If a page that it holds has changed, [the job now halts](copied-mapping-is-shared-unsafely.md).

**Test.** `tests/bugs/cases/copied-mapping-misses-other-processes-stores`.

**Cost.** An `fstat` for each mapped data file in each such call, and small reads no longer take the origin's short cut while one is mapped.
