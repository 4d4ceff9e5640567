# `/proc` gave a pinned thread another CPU

**Showed.** A pinned thread's `stat` said that it ran on CPU 0, and its `status` that it might run on any.

**Cause.** Neither was made from the mask that `getcpu` goes by.

**Fix.** Both are.

**Test.** `tests/bugs/cases/proc-gives-pinned-thread-another-cpu`.
