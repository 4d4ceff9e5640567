# Heaps that fit no node: placing by the shared part

**The problem.** With a heap of two to four nodes, real programs took 4 to 40 times their native time. Placement went by the heap's size: over four nodes it never gathered, and
below that it gathered whenever pages kept coming back. But a page that comes back because it was *evicted* is a reason to spread, and only one that another node *took* is a reason to gather.
So a count whose table fitted no node stayed on the first, while SKESA's walk, whose graph fits one, was left spread.

## What was built

| Change | Where |
|---|---|
| A miss of a page that the node had evicted is a *refetch*, and no longer counts as bouncing | `Worth::on_miss`, `Sample::refetch_waits` |
| A job whose refetches outlast both its useful time and its bouncing is not left with one node. If it was gathered, that holds for 8 s, and four times as long at each relapse | `placement/room.rs` |
| Otherwise a heap of up to eight nodes may be gathered, unless its threads could fill more than eight | The same |
| A node that owns more than its share gives pages to those that own least, which drop copies for them | `shares_of_surplus` |

Before, a taker was filled to seven eighths before the next was asked, and a node that was full of copies took nothing. So the node that had loaded the input kept it, and had no room for copies.
