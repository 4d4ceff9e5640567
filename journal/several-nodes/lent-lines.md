# Lent lines, with many cores in a node

**The problem.** An access to a table that fits no node moves 4 KiB and costs about 125 us of CPU time. The plan is to leave each page at its home, and lend 64-byte lines to threads
that have [run ahead](interpreter.md). Its prototype had one core in each node. Before building it we wanted a million accesses a second from each node of 8 cores.

**Two designs**, both in commit `0d399aae`. In each, every core keeps a share of the pages and borrows for its own threads, so no state is shared.

- *Frames for each core:* each core has a connection to every other, on its own node too.
- *Frames for each node:* cores pass records through rings in shared memory to one of them, which seals a single frame for that peer. All cores poll.

One quiet host as four nodes of 8 cores, 200 us apart, with a table of 8 GiB, a thread for each core and 256 addresses a run ahead. The cost of finding an address is burnt in a loop.
Millions of accesses a second: median (range) of three runs of a second, in turn. Every answer was right, and both seeded bugs were caught in every run.

| Work | An address costs | Frames for each core | For each node | Accesses a frame | Target for the product |
|---|--:|--:|--:|--:|--:|
| Count | nothing | 4.7 (3.6-6.2) | 10.8 (3.8-17.1) | 4; 66 | |
| Count | 3 us, as compiled | 1.5 (1.4-1.7) | **3.9** (3.9-4.3) | 1; 24 | 3 |
| Count | 10 us | 0.9 (0.8-0.9) | 1.9 (1.7-2.1) | 0.7; 16 | |
| Count | 30 us, as jellyfish interpreted | 0.6 (0.4-0.6) | 0.7 (0.6-0.9) | 0.6; 11 | |
| Count, four threads a core | 3 us | 2.1 (1.7-2.2) | 6.1 (2.1-7.4) | 1.2; 101 | |
| The same, 1.5 ms apart | 3 us | 2.0 (1.9-2.0) | 6.2 (4.6-6.8) | 1.2; 76 | |
| Count, two nodes of 16 (six runs) | 3 us | | 4.3 (3.1-4.5) | 198 | |
| Look-up | 3 us | 1.3 (1.2-1.5) | 3.5 (3.3-4.3) | 0.9; 19 | 3 |
| Count, a tenth of the keys Zipf | 3 us | 1.0 (0.6-1.0) | 2.2 (2.1-2.6) | 0.9; 8 | 1.5 |
| Count, Zipf | 3 us | 0.19 (0.15-0.20) | 0.36 (0.35-0.40) | 0.5; 1.3 | 0.3 |
| The same by compare-and-swap | 3 us | 0.11 (0.09-0.12) | 0.20 (0.18-0.23) | 0.4; 0.8 | |
| Walk, 256 threads | | 0.66 (0.54-0.69) | 1.05 (0.89-1.10) | 0.4; 1.7 | 0.5 |

## What follows

- **The protocol passes, with nothing to spare once addresses cost 3 us:** 2.7 million a node when they are free, and 0.97 then. At 3 us the cores alone would allow 2.7.
- **Gather frames for the whole node.** That is worth 2.6 times. The comparison is a little unfair to the first design, which pays the delay within a node too.
- **Compiled running ahead is needed for the targets**, and is no later refinement. Interpreted, the best design reaches a quarter to two thirds of them.
- The prototype has no traps, checks in translated code or checkpoints, and it beats the targets by only 17 to 110%. The product will miss some unless frames are fuller.
  More threads a core gave 1.6 times, so running two windows ahead may too. We have not tried that.
- Polling cores suffer from a busy host. Both of the lowest figures are from the run in which our cores waited longest for the host's.
