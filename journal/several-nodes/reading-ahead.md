# What to fetch with a fault

These rules have since been replaced by [one prefetcher](prefetching.md).

## The problem

At the baseline a fault fetched a doubling run within its own extent, and only for sequential access. The stand-in
(depth 4, 1 GB, 256 threads on 7 machines, 1 ms round trip) took 1.27 million faults and 29.6 s, against 6.6 s natively
on one of them. A trace of every fault by instruction showed three kinds: random reads of a graph that nobody writes,
short slices of many arrays, and first touches.

## What was built

All of it is in `crates/policy`, and `--no-read-ahead` turns it off.

| Guess | Rule | Worst case |
|---|---|---|
| A scan | Ask for as much again as the scan has covered, up to 4 MiB, across extents at once | Half is wasted |
| Short slices | Each instruction remembers how far its scans go, and starts there | A few pages for each fault, decaying |
| A table that is only read | Each fault in an extent that nobody has disturbed doubles the block; whole after eight | Eight times what was used |
| A load, then a store | After two such pairs, that load asks for ownership; it is doubted every 32nd time | Readers take turns until it is unlearned |
| First touch | Claim up to 64 extents ahead. Blank pages cost no memory | A copy of one page each |

The holder keeps back a guessed page that it faulted on in the last 2 ms, or that it lent and needed again at once.

Copying a whole extent on the first or second fault was rejected on paper. In the stand-in's counting phase each of 32
nodes reads two to four pages of every extent of an 845 MB array, so each would have copied all of it.

## Measured

The same job, one run each. The second row also has the changes in [hot-pages.md](hot-pages.md), bar padding and local
wakes; the third shows that those are not where the faults went.

| | Faults | Directory requests | Pages moved | Time |
|---|--:|--:|--:|--:|
| Baseline | 1,266,157 | 724,830 | 732,864 | 29.6 s |
| With these | 802,167 | 241,367 | 1,181,693 | 20.9 s |
| With these, `--no-long-holds` | 812,334 | 240,616 | 1,187,096 | 25.1 s |

So a third as many requests, for 60% more bytes.

## A wrong guess

One count of faults served for both loads and stores. An extent that had just been copied whole then looked densely
used, so its first store took *all* of it, invalidating a table that every other node was reading. Stores now count only
other stores.

## What is left

The counting phase still takes 4 to 5 s, twice a job, on any number of machines. Each thread follows a pointer into
each of 458 arrays in turn, and each step is a round trip. No history of addresses predicts that. [programs-that-gain.md](programs-that-gain.md)
goes on from here.
