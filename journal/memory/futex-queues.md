# Where futex queues live

## The problem

A wait must compare a word and join a queue in one step, with respect to wakes from any node. The word's page moves
all the time, and fetching it only to compare makes a contended lock worse. A wait and a wake on one node should cost
no message. These three designs were compared on paper; only the last was built.

| Design | Wait | Wake | Trouble |
|---|---|---|---|
| Queue at the page's home; join, then read the word | 1 round trip, and perhaps a fault | 1 round trip, even with no waiter | A waiter that is about to fail its comparison can use up a wake meant for another |
| Queue on the waiter's node; a mark of waiting nodes travels with the page | none | asks marked nodes in turn until enough have woken | Marks go stale; a waker that has lost the page must find them |
| **Queue at the page's owner, travelling with ownership** | none if owner, else 3 hops | none if owner, else 3 hops; then 1 message for each woken node | A cancel must chase the queue; a page carries its waiters |

Locks write the word just before they wait or wake, so the caller is nearly always the owner.

## Consequences

- **Leaving a queue is a request.** On a time-out, a signal or a migration, the thread asks the owner to cancel its
  wait, and hears either `Cancelled` or `Woken`. A cancel that finds nothing needs no answer: the wake, or news of a
  requeue, is already on its way.
- **A migrating waiter leaves the queue and waits again on the new node.** Linux does the same across `SIGSTOP` and
  `SIGCONT`. So a stopped thread is never in a queue, and a checkpoint has no queues to save. One that had been
  requeued wakes early instead: see `races-found-by-review.md`.
- **Requeue moves both pages to the caller.** Taking waiters from one owner and then giving them to another leaves a
  moment in which they are in neither queue, and a wake of the second word in that moment is lost. glibc no longer
  requeues and musl does it seldom, so being simple matters more here than being quick.
