# Exiting threads leaked heaps

**Showed.** Threads that only freed a few blocks leaked a heap each, until all 16,383 were gone.

**Cause.** A thread's fifth `free` took a heap. If that was one of glibc's own, after the destructors had run, nothing returned it.

**Fix.** The destructor is set at a thread's first `free` too, and no heap is taken once it has run. For a thread that makes no call before
it exits, the first 32 frees take none.

**Test.** `tests/bugs/cases/exiting-threads-leak-heaps`.
