# Pages that had been split kept their records

**Showed.** With `--split-at-random` and ever new pages, two workers grew by 100 MB in two minutes, and did not slow down.

**Cause.** There were three. Nothing discarded a page's parts after a join, or after a split that was prepared and not made. The splitting policy swept its records
only when a thread fought over a whole page. And a split that came too late fetched a page that had been unmapped.

**Fix.** Every conversion ends with `Shard::discard_leftovers`. The page keeps a pin until its parts have gone, so it cannot be split meanwhile, and a cut waits for that.
The policy sweeps whenever it gains a record, and forgets what is unmapped. Late splits are dropped. Those workers now level off, 20 MB above where they began.
A little is left, so `joined-pages-leave-records-behind` stays open.

**Test.** The model checker's `split-again`, which must reach `PartsDiscarded`; the seeded bug `split-before-leftovers-are-gone`; and `pages_that_only_others_split_are_forgotten_too`.

**Cost.** The protocol has changed. A join sends eight more requests, which nobody waits for, but no other node can write the page for one more round trip.
The model checker's scenarios with a join have 6 to 35 times as many states. The large one, on three nodes, has 3.4 million, and holds.
