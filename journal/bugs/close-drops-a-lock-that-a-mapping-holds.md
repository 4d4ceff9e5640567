# `close-drops-a-lock-that-a-mapping-holds`

**Found by** a model that tested the operator's tools, and wrote none of that code.

**Showed.** a program takes `flock` on a file, maps it and closes the descriptor. On Linux the mapping keeps the lock, and so keeps writers out. In a job, another process gets the lock at once.

**Cause.** the lock seems to go with the last descriptor, as origin/src/files/mapped has a description of its own. Not traced.

**Open.** No fix has been tried yet. A mapping has a description of its own (`keep`), since nobody counts a file's mappings. To keep the program's instead would hold the lock until the next sweep: past a forked child's exit, or another thread's `munmap`. That could hang a job that now works. Mappings must first be counted for each description.

**Test.** `tests/bugs/cases/close-drops-a-lock-that-a-mapping-holds`.
