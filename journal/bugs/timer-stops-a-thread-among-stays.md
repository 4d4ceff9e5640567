# `timer-stops-a-thread-among-stays`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** 24 workers on four nodes print under one mutex, so they go to it in person. The main thread has a timer of 10 ms, whose handler only counts, and a quarter of a second of work. It should end in a few seconds, as it does with no timer or with `--visits never`. It stops getting on: its handler runs about three times a second, and its own code not at all. The job looks busy, so nothing is said.

**Cause.** each signal costs a call to the origin (crates/linux/src/signal/delivery.rs:31-32), for which the thread gives up its core. It then queues behind the threads that have come in person. Each is hurried into the same queue (crates/worker/src/guest/mod.rs:104-107) and keeps the core for 5 ms (crates/worker/src/visits/stay.rs:141). So a round takes far longer than the period, and the next signal is always there when the handler returns. By reading; `--visits never` cures it.

**Fix.** When several returns from a handler in a row lead straight to a timer's handler, that timer's signal waits until the thread has run its own code for 10 ms, or makes a call (`linux/src/signal/flood.rs`).

**Open.** That fix keeps the thread from stopping, but it can still crawl. In a run of the gate at db234475, one try did not end in its minute. On a quiet host, 4 of 8 single runs took over 30 s, and the fastest took 5.
At d247868e 1 of 6 did, so it is not new. With no timer, 22 of 22 took 3 to 6 s. The handler runs only 30 to 60 times, so each signal costs up to half a second. Where that goes was not found.

| Built, and taken out again | Runs |
|---|---|
| A respite of up to 100 ms, by the time lost since the last | 18 took from 3 s to over 30 |
| That, also after any delivery of over 50 ms, and kept through later pokes | 14 took from 4 s to over 25 |

Left to try: do not let stays hold up the node's own threads at every call. The case is unchanged, and mostly holds.

**Test.** `tests/bugs/cases/timer-stops-a-thread-among-stays`.

**Cost.** Such a timer has more overruns.
