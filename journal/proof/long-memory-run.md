# The long run of the memory checks

`scripts/campaign-memory` at the `baseline` commit, on virtual machines with 8 AMD cores. **No run saw a forbidden outcome
or a wrong byte.** A trial *raced* if its outcome cannot come from running its threads one after another.

| Where | Nodes and mode | Model | Trials | Raced | Allowed outcomes seen |
|---|---|---|--:|--:|--:|
| One host | 4, spread | sequential | 400,000 | 155,373 | 546 of 546 |
| | 2, spread | x86-TSO | 200,000 | 64,484 | 546 of 552 |
| | 4, migrating every 5 ms | x86-TSO | 200,000 | 49,782 | 546 of 552 |
| | 2, migrating, `--consistency sequential` | sequential | 200,000 | 22,812 | 528 of 546 |
| Four machines | 4, spread | sequential | 16,000 | 6,434 | 455 of 546 |
| | 2, spread | x86-TSO | 8,000 | 2,681 | 406 of 552 |
| | 4, migrating | x86-TSO | 8,000 | 1,147 | 404 of 552 |
| | 2, migrating, sequential | sequential | 8,000 | 997 | 394 of 546 |
| The same, with 2 to 5 ms of delay, | 4, spread | sequential | 4,000 | 1,247 | 356 of 546 |
| 1% loss and 2% reordering | 2, spread | x86-TSO | 2,000 | 557 | 315 of 552 |
| | 4, migrating | x86-TSO | 2,000 | 218 | 313 of 552 |
| | 2, migrating, sequential | sequential | 2,000 | 189 | 300 of 546 |

The memory tester ran for at least 30 s in each of its three modes (spread; migrating with 4 MiB a node; sequential): 18 runs on one host,
18 on four machines, and 24 with delay and loss. Those last got through as few as 800 operations each, so they show
little more than that nothing hangs.

## What it found

Its very first run on a cluster, before this one, read zeroes from a page that had been written. The simulator had found the same bug a
few minutes earlier: see [checking-the-protocols.md](checking-the-protocols.md).

## Again, after the speed work

The same campaign at `3d48032`: a million trials on one host, and 40,000 with 18 runs of the memory tester on four machines,
without added delay. No failure.
