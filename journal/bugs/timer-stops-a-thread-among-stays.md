# `timer-stops-a-thread-among-stays`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** 24 workers on four nodes print under one mutex, so they go to it in person. The main thread has a timer of 10 ms, whose handler only counts, and a quarter of a second of work. It should end in a few seconds, as it does with no timer or with `--visits never`. It stops getting on: its handler runs about three times a second, and its own code not at all. The job looks busy, so nothing is said.

**Cause.** each signal costs a call to the origin (crates/linux/src/signal/delivery.rs:31-32), for which the thread gives up its core. It then queues behind the threads that have come in person. Each is hurried into the same queue (crates/worker/src/guest/mod.rs:104-107) and keeps the core for 5 ms (crates/worker/src/visits/stay.rs:141). So a round takes far longer than the period, and the next signal is always there when the handler returns. By reading; `--visits never` cures it.

**Fix.** When several returns from a handler in a row lead straight to a timer's handler, that timer's signal waits until the thread has run its own code for 10 ms, or makes a call (`linux/src/signal/flood.rs`).

**Test.** `tests/bugs/cases/timer-stops-a-thread-among-stays`.

**Cost.** Such a timer has more overruns.
