# `children-at-a-spin-lock-keep-stopping-its-holder`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program and four forked children each take a compare-and-swap lock in shared memory 400 times, and hold it for 0.2 ms. That took some 6 s before. Now it takes 10 to 20 times as long. `pthread_mutex_t` is spared.

**Cause.** crates/worker/src/guest/child/space.rs:76 stops the job at a lost swap, and contest.rs:32 forgets its back-off at each win, so at a lock that changes hands the job is stopped again and again. Only read.

**Fix.** A lost swap that expected the same value as the last one stops nobody. That still left 32 s, against 4 before: a child now keeps its core between accesses, so the holder waited for one. A child that repeats a load yields.

**Test.** `tests/bugs/cases/children-at-a-spin-lock-keep-stopping-its-holder`.
