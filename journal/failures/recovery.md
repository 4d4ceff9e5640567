# Recovery, leases and takeover

## One path

Recovery, `resume`, takeover, `drain` and `join` all end an epoch and open another from the record. Moving a node's pages and
directory shard while threads run would make `drain` quicker, but it needs membership to change within an epoch, and a second
protocol that would seldom run. We only reasoned about that. The price is in the last row below.

Four local nodes of two cores, one thread on each that touches all of its pages. Seconds from the fault until the program printed again.
The load average was 45 to 60 on 32 cores. The stores were in memory (`tmpfs`), so this says nothing about disks or a network.

| Heap | 16 MiB | 8 GiB |
|---|--:|--:|
| Worker killed (three times) | 0.61 to 0.65 | 3.5 to 4.0 |
| Daemon killed | 0.6 | 5.6 |
| Node stopped with `SIGSTOP` | 9.5 | 13.9 |
| `join`, until it returned | 1.2 | 18.0 |

Threads stopped for a checkpoint for 6 ms on average and 13 at worst with the small heap; 148 and 192 ms with the large one.
In network namespaces, fourteen partitions of six kinds all ended in progress. The ten that came singly stalled the job for 8.4 to 9.9 s.

## The thread that takes checkpoints is abandoned

A commit can wait a minute on a silent store, and recovery must begin within seconds. Making every call cancellable was one way. Instead
the epoch ends without that thread. The launcher then is its own successor, and what the thread does later is refused by the same record
and fences that refuse another launcher. So those are exercised by every recovery, not only by a rare takeover.

## The launcher's lease

| Renewed by | Trouble |
|---|---|
| Writing the record | A successor need only see it unchanged for one term. But a full disk stalls the job, and local stores share that disk |
| **Writing, or else reading** | A successor must first take the record and then wait a term: 6 s to suspect, and 10 s more |

The wait is skipped when the old launcher's process is known to be gone and all its nodes answer. A worker's lease is cut to what is
left of the launcher's. A launcher whose lease has lapsed serves no call and blames no node for silence.

After a salvage the old launcher still has its own record, so its lease goes on. Each daemon therefore looks at its store's fence once a
second, and ends a worker that is behind it.

## Two nodes that cannot reach each other

Both answer the launcher, so a new epoch on the same nodes would stall again. Dropping the accused is wrong when the accuser is the one
that is cut off: it would accuse the others one by one. So quarrels are remembered, and whoever is in most is left out. A node that was dropped
wrongly is back at the second accusation.

## What went wrong

- `checkpoint` returned before the old segments were swept, and a test that listed them raced with that. It now returns after.
- Each epoch leaked a descriptor (45 to 57 in twelve recoveries), because the origin and its epoch owned each other. Now it stays at 41.
- A node that joined with an unsuitable kernel would have halted the job, since a worker's own failure is never retried. A newcomer is now turned away.
- An 8 GiB heap that changes everywhere needs 32 GiB of stores during its second checkpoint. Our first measurement filled the disk. The checkpoint
  failed with a warning, and the job went on.
