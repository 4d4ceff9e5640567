# `timer-stops-a-thread-among-stays`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** 24 workers on four nodes print under one mutex, so they go to it in person. The main thread has a timer of 10 ms, whose handler only counts, and a quarter of a second of work. It should end in a few seconds, as it does with no timer or with `--visits never`. It stops getting on: its handler runs about three times a second, and its own code not at all. The job looks busy, so nothing is said.

**Cause.** each signal costs a call to the origin (crates/linux/src/signal/delivery.rs:31-32), for which the thread gives up its core. It then queues behind the threads that have come in person. Each is hurried into the same queue (crates/worker/src/guest/mod.rs:104-107) and keeps the core for 5 ms (crates/worker/src/visits/stay.rs:141). So a round takes far longer than the period, and the next signal is always there when the handler returns. By reading; `--visits never` cures it.

**Fix.** When several returns from a handler in a row lead straight to a timer's handler, that timer's signal waits until the thread has run its own code for 10 ms, or makes a call (`linux/src/signal/flood.rs`).

That kept the thread from stopping, but it could still crawl: 4 of 8 runs took over 30 s. A trace of each of its turns on the core showed two more causes.

- A thread on a stay keeps its core for up to 5 ms. One of node 0's own had to give way to the next of them after 0.1 to 0.3 ms, so it had under 1% of the time. Now a quarter of the time that stays run while threads wait is owed to the node's own threads. The next that is told to give way may keep its core for that long, up to 20 ms (`policy/src/visits/amends.rs`).
- A signal's kick stayed pending while the thread queued. It then found the thread where it had been let go, so that was taken for a spinner, and went behind all others for up to 0.6 s. A poke now counts as a wait (`worker/src/guest/mod.rs`).

With no timer the case was quick only because the stays had died down by the time that the main thread began.

| Built | Runs, of which 3 s are a sleep |
|---|---|
| A respite of up to 100 ms, by the time lost since the last. Taken out again | 18 took from 3 s to over 30 |
| That, also after any delivery of over 50 ms, and kept through later pokes. Taken out again | 14 took from 4 s to over 25 |
| Amends, but asked for before the interrupt that makes a thread give way, so seldom taken | 6 took from 5 to 20 s |
| Only the poke as a wait | 5 of 10 took over 30 s |
| Amends, and the poke as a wait | 16 took from 3.5 to 7.7 s |

The case then held in 24 of 24 runs on a busy host. Its three tries took 11 to 24 s together, and each may take 60.

**Test.** `tests/bugs/cases/timer-stops-a-thread-among-stays`.

**Cost.** Such a timer has more overruns. While node 0's own threads compute on all of its cores, stays may lose a fifth of its time to them.
