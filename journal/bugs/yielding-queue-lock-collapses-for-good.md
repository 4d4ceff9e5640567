# `yielding-queue-lock-collapses-for-good`

**Found by** a test of locks and sharing.

**Showed.** 128 threads each compute for 0.1 ms, and then take a first-come-first-served lock whose waiters call sched_yield. That is `#pragma omp critical` under LLVM's or Intel's OpenMP (any binary from clang or icc), and tbb::queuing_mutex. Natively, on one node's cores, a queue that has formed costs little: about 10,000 sections a second. Here, once it has formed, it stays for good at 170 to 400 a second, although the job is gathered and misses no page. `--nodes 1` does the same. With several nodes no late holder is needed, since the first trial of spreading forms the queue. Seen unchanged with libomp (critical: 60 s and not ended, for 4) and oneTBB (45 s and not ended, for 2.4). b4c7a0cb has it too. This is not the ticket lock of the known issues, which sleeps in a futex and needs several nodes.

**Cause.** crates/executor/src/cores/admission.rs `yield_now` and crates/policy/src/scheduler/mod.rs `preempt(idle)`. Each yield is a trap, the scheduler's lock and a hand-over to another host thread: about 25 us, for 1 natively. The yielder goes behind all others, so the lock's next owner gets a core only after most waiters have yielded: 3 ms for each section. Two cores are slower than one. The rates were measured, and the code was only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/yielding-queue-lock-collapses-for-good`.
