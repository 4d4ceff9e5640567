# A mutex among 32 machines

## The problem

The stand-in's threads take work from one queue, about 900 times a second near the end of a phase. Its mutex is in one
page, and the job that it guards in another. A trace on 32 busy machines showed threads asleep on that mutex for 1.7 to
3.4 s at the median, and 13 s at worst, while their cores stood idle.

The page takes 150 to 500 ms to go round. If it leaves with the mutex taken, every thread that fetches it goes to sleep, and
the holder queues behind them all. A mutex then wakes one waiter at a time, so the sleepers drain at one node for each trip:
5 s for a round of 32, by which time the first are asleep again.

## What was tried

Single runs of the correction phase, on a new set of machines each time. Their speeds differ by a third, so the last column
is the one to compare: the phase's time beyond its own CPU time over 256 cores.

| Change | Depth | Phase, s | Beyond CPU, s |
|---|--:|--:|--:|
| A hold lasts until the threads that were woken for it have run (`e6449b7`; 31 machines) | 1,000 | 98.9 | 34 |
| The page waits while a lock in it is taken; a hand-over to another node wakes a waiter on each (`a68d218`) | 300 | 21.8 | 3.5 |
| A thread lets go of the page once its locks are free (`8a1f1e7`) | 300 | 24.2 | 5.9 |
| The same, with automatic placement, whose warm-up takes about 5 s | 1,000 | 98.4 | 25 |
| **A section's own faults do not count against the visit, and the whole convoy is woken at once** (`dc0e849`) | 1,000 | 84.4, 86.9 | 10, 12 |

The second row also has a change to read-ahead ([keeping-blocks-apart.md](keeping-blocks-apart.md)).

- **Knowing the lock.** A word that a thread waits on with the value 2 is taken for a mutex, as in glibc, Rust and Go. It
  is this node's to release if it has been 0 since the page came. The page then waits up to 100 ms for it. If that is in vain, the
  extent's locks are ignored for 2 s, so a wrong guess costs a twentieth of the time at most. `--no-lock-holds`.
- **My wrong guess** was the third row. Visits took 10 to 20 ms because threads kept the page through later, unrelated
  faults, so I let it go. That also ended the rule that a hold stands still during a fault *inside* the section. The holder's wait
  for the job's page, 5 to 12 ms, used up the visit, and the page left with seventeen local threads still asleep.
- **Waking all.** Threads that queued only because the holder was waiting for a page are not really contending, and each
  needs a core for microseconds. Woken in a chain they wait for the scheduler one after another; woken together, once. The same
  goes for sleepers on other nodes, who can all join the page's next trip. It replaced a special operation that woke one
  waiter on each node. `--no-rousing`.

The extra wakes are spurious ones, which Linux allows and every mutex tolerates. They are made only for a word that was waited
on at 2 and is now 0, in a page that keeps bouncing, and the waker is still told that it woke one.

## What is left

A trip of the page still takes 300 to 500 ms on busy machines, about half of it in the three hops between visits. Four
threads for each core just hide that. With one for each core they would not.

A page can still leave with its lock taken, if a thread takes it between our look and the write-protection. Looking after
protecting would close that, but undoing the protection would have to know about checkpoints.
