# Telling a starved host from a bug

Eight tests had each failed at least once on a host with a load of 100 to 400. It was tempting to blame the load for all of
them. Each was run again beside busy loops pinned to its cores, with its statistics kept. The host was shared throughout, so
the times are rough.

| Symptom | Cause | What changed |
|---|---|---|
| `churn::allocator_sizes` and `many_threads` time out | A livelock in `--migrate-every` | The runtime |
| No input is compressed | A race in the launcher | The runtime, and the test's link |
| The restless litmus test sees no race | Its threads were hardly ever spread | The runtime, and ten times the trials |
| A second line after "no userfaultfd" | A worker whose daemon had just been killed complained of it | The runtime |
| `no_signal_leaves_strays` times out | Under `nohup`, the job inherits ignored signals | The test |
| The placement tests time out | The guest took each poll for 20 ms; and a starved job does lose by spreading | The test, in part |

## Moves that leave no time to work

A move gives up the fault in hand. Once a fault takes longer than the time between moves, a lone thread never finishes one.
A slow link shows it without any load: with 3 ms of delay and a move every 2 ms, ten seconds saw 1,802 moves and 548 faults.

We thought of letting every fault finish, or of slowing the moves down, but moves in the middle of a fault and moves straight
after a move are what the option is for. So at every other stop a thread is left alone until it has waited 16 times, used a
millisecond or gone to sleep. At the stops between, anything goes. On two cores:

| Guest | Busy loops a core | Before | After |
|---|--:|--:|--:|
| `allocator_sizes` | 0 | 23 s, 6,421 moves | 9 s, 978 moves |
| | 3 | 30 s, 4,266 moves | 16 s, 1,092 moves |
| `many_threads` | 0 | 8 s, 2,432 moves | 3 s, 837 moves |
| | 3 | 32 s, 5,013 moves | 8 s, 1,347 moves |

## Replies that all find the link idle

The first guess was that starved readers came one by one, so that no backlog formed. Two changes to the guest on that theory
did not help. Timing each read showed 24 calls within 10 ms, and 2.4 s of replies sent raw: all the launcher's threads had
looked at the backlog before any had added to it. They now take turns for each node. Before, 3 of 12 runs
compressed nothing; after, none of 12. The first guess was true as well, once in ten runs at a load of 330, so the test's link
is now five times slower.

## A test that proved nothing

Restless placement moved only busy threads, and litmus threads mostly sleep. They stayed on one core, where 2,000 trials took a
third of a second; two runs in three saw no race at all. Now sleepers are moved too, and 20,000 trials see over 200 races.

## What is still the host's doing

Threads that live for 20 ms gain from other nodes only while a fault is quick. With twelve jobs on twelve cores the controller
gathered them, rightly, and waited twice as long before each new trial: 36 runs took from 6 s to over 30 s. With 1.5% of a core
the first phase was not over in 45 s, though decisions kept coming. So the placement tests can still time out on such a host.

## wtdbg2's two answers

Another 200 native runs gave the same two layouts (191 and 9), and the same alignments in the same order, so the test no longer
sorts them. It fails if an alignment is dropped or moved, if the files are missing, or if one base of the layout or the consensus changes.

## The time-out in the last phase

It was neither starvation nor back-off. In 3 of 40 runs, `tessellate top` showed the job running with no faults at all: the three
threads that scatter had landed on one node, and the spinners had the others. Staying spread was right, and the guest waited for
ever to be gathered.

My first cure had the threads take turns to spin (`86de076`). A review seeded a controller that takes spinning for work: the old guest
caught it in 9 of 9 runs, and mine in none. Now a scatterer changes places with a spinner only when all three share a node. That passed
90 of 90 runs, and caught the bug in 19 of 32. So one run is weaker than it was, and each of the four tests now makes two.

## A total that disagreed

`a_running_job_is_not_disturbed` once ended with status 1, which is how `guests/tally.c` reports a wrong total. Many tests use that guest.
The fault was its own. As each thread was joined, the first subtracted that one's count from the total, without the lock, while the others could
still add to it. Natively the load and the store are a nanosecond apart, but here a fault can come between them.

With naps of 20 µs and a move every millisecond, 8 of 920 short jobs lost one addition. With the subtraction under the lock none of 817 did, and with
the counts summed apart, as they are now, none of 1,767. ThreadSanitizer found no race like it in the other guests that it could run.

## Ports that another case could take

The cases chose a port, closed it, and then gave it to a daemon or to etcd. Until that listened, and whenever it was down, the kernel could give the
port to a job of another case. This was found by reading, and never seen. `free_port` now leaves the port in TIME_WAIT. Of 100,000 requests for any
port, 37 got one of five that had been chosen in the old way, and none got one of five chosen in the new.
