# One account of a node's memory

**The problem.** A node's budget was one reading, taken afresh as each epoch began. A trustee, a dying worker, page tables, our own records and a forked child's undo log were all outside it.
So a recovery could raise a budget past a cgroup's limit, a neighbour could lower one below the heap, and a run of 242 GB had 77 GB that nothing counted.

## Who counts what

| Memory | Where it is counted |
|---|---|
| The program's pages, and copies of others' | The budget, before a frame is filled |
| Pages that wait for a save | The part of the budget that is not in use |
| A trustee's | As free when the budget is set, but under the limit. It gives up pages as the new worker fills |
| A killed worker's, or a trustee's that serves nobody | The daemon starts no worker until it is back |
| Records and page tables | The margin, and beyond that the budget, once a second |
| A forked child's undo log | An eighth beside the budget, and beyond that the budget |
| The daemon and the launcher | An eighth of what the budget leaves. It is not measured |

## Options

| Option | Why, or why not |
|---|---|
| The daemon holds the account, and gives out frames | Only the worker can evict, and it would have to ask on each miss. So the daemon only keeps killed processes from overlapping new ones |
| Read the cgroup's `memory.current` | It includes the page cache, which the kernel gives back, and there is none under ssh |
| Set aside 0.2% of the whole heap for page tables at the start | With 1,000 nodes of 4 GB that is more than a node, though few jobs touch all of their heap from every node |
| **Measure the worker, and let the budget shrink** | A sparse heap took a worker to 629 MiB of 600, and now to 541. A job whose overhead fits sees no change |
| Keep each *node's* budget from epoch to epoch | Nodes on one host would each keep the larger share that they had while one was away. So it is kept for each host |

## Wrong guesses

- That the margin could be whatever the budget left. Beside a large neighbour that was 10 MiB, which an idle worker exceeds, and the budget then shrank for nothing. It is now at least 160 MiB.
- That each huge frame of a copied table stays a mapping of its own, and would pass `vm.max_map_count` at 100 GB. The pieces merge again, which the test in `crates/sys/src/window/read_only.rs` asserts.

## What is still outside

- A figure from `--memory-per-node` never shrinks. Nor is the eighth that each separate child keeps at hand counted.
- Two jobs on one standing node each take their share of what was free when they began.
