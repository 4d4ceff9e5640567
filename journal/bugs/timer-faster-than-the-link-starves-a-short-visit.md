# `timer-faster-than-the-link-starves-a-short-visit`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Four threads share a mutex. Each section has a few instructions, and one in 25 stores to a new page. Each thread has a timer of 1 ms, and a round trip takes 2 ms. With `--visits never` the job takes 5 s, and with no timer 3 s. With both it has not ended after 40 s.

**Cause.** As for timer-signals-restart-a-long-visit-for-ever: crates/worker/src/visits/traveller.rs:292 drops the `Journey`, and its pages to fetch, whenever a signal is due. Here one is due after every trip. Read, and confirmed by the control and by `--visits never`.

**Fix.** As for [that bug](timer-signals-restart-a-long-visit-for-ever.md).

**Test.** `tests/bugs/cases/timer-faster-than-the-link-starves-a-short-visit`.
