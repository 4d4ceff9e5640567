# Which pages to evict

The problem: a read-mostly index is larger than a node, and some of its pages are far more popular than others. A page
that is present causes no fault, and userfaultfd shows no reference bits, so a node cannot see which pages it uses.

## The options

| Option | Verdict |
|---|---|
| **Oldest**: whole extents, by their last fault | The first design; still there as `--no-ranked-eviction`, and as the last resort when threads are stuck. A popular page stops faulting, so it looks old. Copies and only copies are treated alike |
| The kernel's idle-page tracking | Needs root. Not built |
| Unmap a sample of pages, keep their bytes aside, and count the soft faults | A copy and a shootdown for each sample, and a new state in the protocol. Not built |
| **Ranked**: evict anyway, and promote what comes straight back | Chosen. The evidence is free, since something had to go. 40 bytes for each extent, and only on a node that evicts |

The rule is at the head of `policy/src/eviction/worth.rs`. With it comes a second: a node that is evicting an extent no longer
fetches a page's neighbours with it. That rule is most of the gain. With it on for both, a 16 MiB index on 8 MiB nodes took
21,800 faults and 39,500 pages by oldest, and 19,600 and 22,000 by rank (means of three runs).

## Measured

```
tessellate run --nodes 4 --placement spread --memory-per-node 32M -- lookups 8 MEBIBYTES 100000 RUN_PAGES [FILE]
```

800,000 look-ups, Zipf with exponent 1. The host's load average was 70 to 250 on 32 cores, so **only the counts mean
anything**. One run each; the ranked runs were repeated on a later commit, and that is the figure in brackets.

| Index | Policy | Remote faults | Pages sent between nodes | Pages evicted |
|---|---|--:|--:|--:|
| 64 MiB, popular pages scattered | oldest | 223,597 | 1,206,424 | 1,193,969 |
| | ranked | 123,327 (122,659) | 151,394 (130,969) | 138,436 (117,537) |
| 64 MiB, popular in runs of 64 pages | oldest | 240,602 | 1,423,736 | 1,411,102 |
| | ranked | 195,993 (198,984) | 233,491 (207,425) | 221,006 (194,441) |
| 64 MiB file | oldest | stopped at 100 s | over 7 million | over 14 million |
| | ranked | 79,801 (85,758) | 90,364 (70,493) | 150,159 (108,146) |
| 256 MiB file: twice the cluster | oldest | stopped at 100 s | over 2 million | over 10 million |
| | ranked | stopped at 100 s (170,862) | over 1 million (68,931) | over 9 million (222,749) |

Runs of 64 should suit eviction by extents best, and there the faults fall by only a fifth.

**What we got wrong.** At first only an extent that had been evicted from lately was spared its neighbours. With a file eight
times a node, most extents are wholly absent and forgotten, so every fault brought 64 pages and flushed the rest before any could
earn rank. Now a mapping larger than the budget is always treated so. That is the difference in the last row.

## Clean pages

A page of a mapped file was owned like any other, so it was handed from node to node, saved in checkpoints, and a file larger
than the cluster ended the job. A dirty bit that travels with the page would change every message. Instead the protocol
notes that a page which is filled *while Shared* cannot differ from its mapping until it is next Modified, and may make it blank
again. A node gives up its right to write before it fills a page of a large read-only file. That costs the page its huge frame, so
small files are left as they were. A copy that came from another node is not known to be clean, and is precious if it is ever adopted.
