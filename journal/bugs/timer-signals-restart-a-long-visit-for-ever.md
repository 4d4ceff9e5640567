# `timer-signals-restart-a-long-visit-for-ever`

**Found by** a model that wrote none of the code, testing visits and the interpreter.

**Showed.** four threads share a mutex. One section in 25 has 280,000 instructions, and ends by storing to a new page. Each thread has a timer of 1 ms. Natively the program takes a second. Under `--placement spread` the threads stop at their first long section, and get past one only if a tick comes late. With `--visits never` the job takes 2 s. (`--placement auto` gets out of it by gathering the threads on one node, which it can do only for a small heap.)

**Cause.** crates/worker/src/visits/traveller.rs:292. The host interprets the section for some milliseconds, and answers that it lacks the page. It fetches that only if the next attempt names it in `to_fetch` (crates/worker/src/visits/host.rs:274). But by then a signal is always due, so `travel` returns and the `Journey` is dropped. The next fault begins again with no pages and no attempts. No failure is noted and no budget is spent, so the thread never falls back to fetching. Read, and confirmed by the control and by `--visits never`.

**Fix.** The traveller keeps a journey that was cut short. If the same instruction misses at the same word, it goes on with that journey's pages and count of attempts. So it ends, or falls back to fetching.

**Test.** `tests/bugs/cases/timer-signals-restart-a-long-visit-for-ever`.
