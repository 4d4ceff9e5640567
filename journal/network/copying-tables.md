# Copying a table to every node, and moving pages faster

## The problem

An overlapper builds an index of 12 GB, and then 1,024 threads read it at random. On 32 machines they fetched it a page at a time, and placement gave up.
An extent was fetched whole only once its instruction had come back to many extents, which in so large a table takes long. The owner then sent 2.7 copies,
and a peer had one bulk connection, which those machines limit to about 200 MB/s.

Unless it says otherwise, each figure is from four cores of a busy virtual machine, on loopback. "Before" is `d5183c9d`.

## Finding the table

| Option | Why, or why not |
|---|---|
| Copy the mapping that is missed | Not built. The index is thousands of blocks in a thousand heaps, inside one reservation of 8 TB |
| Fetch 2 MiB at each miss | Not built. Nodes would copy in different orders. By arithmetic the owner's link is busy for one copy's time while they get their first tenth, so all take 1.9 copies' time |
| **Outline it from the misses, and copy in order of address** | About seven misses for each 16 MiB show where it lies and whether it fits. All nodes then ask in the same order |

A *chained* read waits at the home until the last one is done, and is supplied by that reader. Nodes fall into line by themselves. Long scans are chained too.
During a copy, look-ups take turns, so that all nodes' together use a sixteenth of the owner's link. Those turns were not timed by themselves.

| To 31 nodes, at 20 MB/s and 1 ms; seconds | One copy | Before | After | The owner sent, in copies |
|---|--:|--:|--:|--:|
| Random reads of 403 MB | 20.1 | 60.2 (one run) | 25.1, 26.0, 26.5 | 2.74, then 1.15 |
| Random reads of 134 MB | 6.7 | 21.2 (one run) | 12.6 (one run) | 1.24 after |
| A scan of 201 MB | 10.1 | 41.5 (one run, at `659e4096`) | 12.0 (one run) | 1.06 after |
| A scan of 67 MB | 3.4 | | 5.2 (one run) | 1.13 after |

A small table misses the aim of 1.5. Some nodes start fetching whole extents before they have an outline, wait behind the others, and join the chain seconds late.

minimap2's overlaps of 120 Mbases, with 64 threads on four nodes of one core, 1.5 ms apart, took 36 and 43 s with the native answer (17 s natively on the four cores).
With the copier turned off in the same build it was stopped after 60 s.

## On a quiet host of 32 cores

`b68afa00` and `7403bdcd` ran in turn, three times each. They differ by other work too, such as service cores.

| Median (range) | Before | After |
|---|--:|--:|
| 32 nodes read 1.07 GB at random, at 200 MB/s and 1.4 ms; s. One copy takes 5.4 | 18.1 (17.7-21.8) | 7.7 (7.3-8.3) |
| Two nodes of 8 cores: copying a region, GB/s | 1.31 (1.31-1.36) | 2.85 (2.85-3.94) |
| Reading it at random until it is all here | 1.03 (1.01-1.05) | 3.15 (2.56-3.31) |
| Slices of 12 KiB | 0.37 (0.32-0.43) | 0.44 (0.42-0.46) |
| First touches | 6.8 (6.4-6.8) | 10.0 (8.6-10.4) |

## Wrong guesses

- **That more connections can do no harm.** Behind a rate limiter with a queue of 256 KB, they overflowed it, and one that had lost all its packets waited 200 ms for a timer. Swapping 134 MB each way took
  4.4 to 5.3 s, against 0.7 to 0.8 on one connection. A node that finds a connection in that state now uses one for each peer, for 30 s: 0.7 to 1.0 s in five runs, and 1.7 in a sixth.
  Losses in a switch do not bring that about.
- **Installing before sending.** The bulk queue always had. In a chain, a node that was short of CPU then passed nothing on until its own copy was done. A slow link hid that.
  With 16 nodes on four cores and no limit on the link, 537 MB took 16.4 s before, 12.7 s chained, and 9.7 s once the queue kept the order of arrival (two runs each).
- **That a shuffle would count as a scan.** Slices under a page do not, and the stand-in's runs were copied whole. A shuffle's misses come back to the same few extents
  far more often than chance would bring them, and the survey now looks for that.
- **That other guesses would leave a chain alone.** A scan waits once for each extent, which the prefetcher of leaps took for a stride. Its single pages broke up the chain:
  the scan of 201 MB took 31 and 37 s.
- **Protecting a block at its first remote read.** For 512 small frames that takes 60 to 150 us, as long as a dozen slices. One reader of a 32nd of the slices fell from
  0.36 to 0.23 GB/s when a block was protected at its second read. A reader of a quarter rose from 0.37 to 0.45. A block is now protected at its twelfth read, or at its first whole extent.

## The rest

Two nodes of two cores. Medians and ranges of three runs, in turn.

| Change | Measure | Before it | After |
|---|---|--:|--:|
| More connections, by themselves | One reader of a region, GB/s | 1.35 (1.32-1.71) | 1.82 (1.41-1.87) |
| | Two readers | 1.54 (1.28-1.66) | 1.87 (1.68-2.02) |
| Protection ahead, requests sent together, and shared shootdowns | A 32nd of the slices of 12 KiB, GB/s | 0.43 (0.43-0.53) | 0.44 (0.39-0.45) |
| | A quarter of them | 0.39 (0.37-0.41) | 0.49 (0.47-0.63) |
| No loan for large direct reads, and huge frames for a spread fill | One reader of a file, GB/s | 0.73 (0.70-0.81) | 0.88 (0.88-0.95) |
| | Two readers | 1.03 (1.00-1.10) | 1.68 (1.65-1.83) |
| Huge frames for a spread fill | First touches, GB/s | 2.81 (2.51-3.77) | 3.34 (2.71-3.81) |
| Huge frames for copies | A random read of 3 to 4 GiB, ns (one run each) | 26 | 18 |

A further connection is dialled only while all that are open to the peer are busy, and no message waits for it. There are at most seven, or as many as the node has cores.
The window of pages on their way is what the link has lately carried in 16 ms, from 8 MiB up to 4 MiB for each core. It cannot grow on nodes of two cores, so it was not timed by itself.

A copy gets huge frames after it is complete. To receive straight into one, a node would have to hold eight extents' answers, and with them the chain. So the block is moved aside
with `mremap`, collapsed there, and moved back read-only. In this virtual machine fresh huge frames are slow: 4 GiB took between 8 and 20 s, and reads took 32 to 43 ns meanwhile.
For the same reason the guard against slow frames let only a fifth of a spread fill be huge. Only Linux 7.3 has run this code.

## What is left

- **Slices are far from 1.5 GB/s.** Each is still four messages and about 55 us of CPU time, spread evenly over many functions. Messages are not lists. On 32 nodes one run ahead finds about
  one slice for each home, so lists need homes that follow the owner, or messages that wait for each other. On 32 machines the stand-in's 16.8 million slices of under 1 KB took over 30 s.
- Small reads under a loan still come through the launcher. A direct read still fills its pages with zeroes first, and is copied twice.
- A table that does not fit under three quarters of a node's memory is left to misses.
