# Copying a table from many peers

## The problem

On 32 machines one pair carries about 110 MB/s, and a machine takes in about 325 from many. Yet [an index came](../scale/main-job-runs.md) to each node at 100 to 130 while it was being copied.

[The switch](../../tools/links/README.md) can now cap each pair. Here it has ports of 400 MB/s, pairs of 110, 35 us a packet and 1.7 ms, all *slowed* by one factor. The *probe* fills a table on one thread,
and then all threads read it at random and check each word. Figures are single runs on four cores of a busy host, unless they say otherwise. Traces showed three causes.

1. **A chain's order never changed.** A node asks for an extent when an earlier one has come, so whoever was second stays second. Each drew from 1.1 to 2.3 peers. Its 8 MiB on their way were ample: they queued at one pair.
2. **In the stand-in that bins, the copier never started.** Three fifths of its misses are in loops over a list of places or over a read. Those counted as scans, and kept their extents out of the outline.
3. **Quiet pages took about half of the link** once the copier did start. Those that we looked at lay among small blocks, which that program has mostly freed by then.

## What each change gives

| Change | Measure | Without | With |
|---|---|--:|--:|
| Draw each extent at random from an eighth of the table, `bcadd0e0` | The probe: 32 nodes, 315 MB, slowed 20 times. The last thread, s | 68 | 54 |
| | Peers that a node draws from | 1.5 | 24 |
| | No cap on pairs, 210 MB at 10 MB/s; s | 37.4 | **38.9** |
| Loops over short records are look-ups, if an eighth of missed loads are probes, `d68f2ab8` | The stand-in's `index` profile: six nodes, slowed 10 times. Nodes of five whose copier started | 0 | 5 |
| | MB/s that all took in, with the first change too | 78 | 125 |
| Quiet pages wait during a copy, `605ac576` | Of those, MB/s for the outline, at best | 90 | 128 |
| What a copy gave up can be found again, `c40092a0` | Not timed. In a run with the first three options below, one node of 32 quit after its two threads had waited 2 s, and ended 22 s after the median | | |

The run with quiet pages waiting also had the first two options of the next table. The stand-in's `lean` profile on eight nodes started no copy, so its shuffles were not taken for tables.

**All together,** on a quiet host of 32 cores, three runs of each in turn: 32 nodes slowed 5 times, 256 threads and 629 MB. The last thread took 31.2 s (31.1 to 31.5) at `ba45cdd8`, and **20.3 s** (20.1 to 20.6) after.
One pair needs 28.6 s, and a port's bytes 7.9. The median miss rose from 21 ms to 49.

**On 32 machines,** one run each, without the last change. The stand-in's index came at 140 to 160 MB/s a node at best, from a first machine that lost half of its time to its host. The probe's 3 GB came at about 160 in the middle,
but three nodes had not finished at 50 s. Two of them were the machines with the most stolen time. No older build finished on those machines, so **the gain there is not measured, and the rate is half of the aim.**

## What was left out

| Option | Why |
|---|---|
| A chain branches at an idle sharer while its end is waiting, `f8ec5f9f` | The probe took 51.6 s for 54.1, and with no cap on pairs 35.1 for 38.9. But a scan by 24 nodes took **32 s for 16**: its order is fixed, so we believe that the first nodes send many copies. It might pay for the copier alone, on many nodes |
| Unchained runs come from eight sharers in turn, in the same commit | Not timed by itself. Before the outline was found, nodes drew from more peers and were no faster |
| Twice as much on its way | The median thread took 48 and 49 s, against 48.6. Each extent only queued for twice as long |
| Draw from a third of the table | 48 s for 38.9, with no cap on pairs |

## Wrong guesses

- That the stand-in's index came along a chain at one pair's rate, as Canu's did. It came by guesses and as quiet pages.
- That many peers would give three times the rate. An extent costs a port about 14 packets each way, of which 5 carry pages, so by arithmetic this switch allows about 230 MB/s.
- That 128 nodes could be emulated on three cores. Both tries lost a node; in the second, 44 had fallen silent. On 24 cores none was lost and all bytes moved, but the job had not ended at 60 s, and we do not know why.

## Next

- **Misses do not go first.** On machines, threads waited 5 to 13 s for single pages during a copy. A page that is part of a request for its extent waits with that, in a chain or in a supplier's queue. We have not shown that this is the cause.
- **Every node finds the outline by itself,** with about seven misses for each 16 MiB, at first all served by the owner. That took a sixth of the probe's time, and grows with the nodes. One node's outline would do for all.
- Requests for several extents, from one supplier, would save packets.
- Quiet pages and long scans still have one order, and so one peer.
- A table that all nodes built was not timed. Nor were shuffles or the load of a large input changed.
