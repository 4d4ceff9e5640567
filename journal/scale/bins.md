# Threads that append to shared bins

## The problem

[`bins`](../../workloads/bins.c) with 100 GB had taken [744 s](large-heaps.md) on 32 machines, and the aim is 150. At `a63f8f37` it made only 26 GB in 120 s.
Four parties of scouts failed, so its threads stayed until the first node was full. Each then had 2,048 open chunks there. Spread, they did nothing but fetch those over one link, and were gathered again.

Figures are from single runs. "Small" ones are from four cores of a busy host, with more nodes than cores, threads spread by force, and the program built with 512 bins.
We found each cause by counting one node's faults by instruction.

## The floor

The heap is 12.6 million chunks. Each is linked into a bin under that bin's lock, and later read through that list by another thread.

| Limit | Partitioning, s | Counting, s |
|---|--:|--:|
| 256 cores | 7 | 2 |
| Links of 190 MB/s | | 18 |
| A thread's 12,288 misses in a row, at 3 ms | 37 | 37 |
| One miss for each chunk, at the 95,000 to 210,000 a second that bare messages have reached on those machines | 60 to 130 | 60 to 130 |

So 150 s would need the best of those clusters, and a runtime that cost almost nothing. What can be had is one miss for each chunk in each phase.

## Four causes

| Cause | Cure | By itself |
|---|---|---|
| The threads left too late | A large crowd that has made most of the heap, and would fill its node within a minute, goes to all nodes when it has a sixteenth of that. It stays while the heap grows | On the machines it left after 4 s and not 22. Alone that gained nothing: the locks held it to 35 MB/s, and it was gathered at 33 s. The growth that keeps it spread is now a 64th of the first rate, and was a 16th |
| The locks' pages had been split on other evidence. No single miss was slow, so the array was not recognised, and a section missed three or four words in turn | A miss at a lock in a split page counts as slow, so whole records are fetched | Small, 8 nodes 1 ms apart, 32 threads and 800 MB: partitioning in 9.6 s, from 20.9 |
| A shard tracks 16 missed pages or parts. The part that had been awaited longest lost its record, and so its residence: it left before its thread ran one instruction. One holder fetched its own lock seven times to read one word | A part is tracked again when its thread resumes | Small, 16 nodes 8 ms apart, 256 threads: a node made 1,020 sections a second, from about 300. Each takes 15 ms, of which the link needs 12 |
| A freed block counted as the largest of its tier, so a chunk of 33 KB was 1 MB. Batches held one to seven, and each owner cost three round trips | One block in 32 is measured, if they have several owners | The first small run: counting in 12 s. It had been stopped after 24 s, less than half done, though on nodes with less memory |

Three more changes came with those, and were not shown to gain. A record that lies in two pages is fetched whole. A short batch of frees goes to fewer relays.
And a thread's scan of the array takes its neighbours too only if no other thread of its node is missing at locks.

**A wrong guess:** that the queues at a few records came from their lying in two pages. Fetching both halves changed nothing. A log of one record's faults showed the lost residence.

**The last three cures have not been tried on the machines**, nor with more than 256 threads. The one run there, at about `a4640b46`, was stopped at 140 s with 24 GB.

## What it costs

A crowd that stops just short of filling its node is now spread, where one node may have been several times quicker. Its phase would have lasted under a minute there, and a job makes that mistake once.

## Not built

- **Visits to many hosts.** A visit is two messages, where fetching a record is four. But one host cannot serve 12.6 million, and with a host for each page, the records that lie in two would keep taking their neighbours' pages.
- **Moving all threads to the next node as each fills.** One node partitions 0.8 GB a second, so that phase alone would take 130 s, and the open chunks would have to follow each time.

## The checkpoint of 240 GB

It took 64 and 83 s on the machines, where the disks need 19. Both ran during `graph`, which by itself fills the links for 48 s. The second copies are 3.75 GB a node, or 20 s more.
So the two together need 68 s, and we changed nothing. Giving the checkpoint the link would commit it sooner, and end the job no sooner.
