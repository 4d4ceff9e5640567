# The checkpoint store

## The problem

A worker saves 256 KiB at a time while it holds a page lock, so a save must never wait for a disk or the network. What it
saves must reach two machines, be found again after any one of them is gone, and never come back wrong. And a launcher or
worker that was paused may wake at any time and carry on with an old request. Options below were reasoned about, not
built, unless they have numbers.

## Layout

| Option | Trouble |
|---|---|
| A file for each extent, named by its hash | A million files and syncs for 240 GB; collecting needs reference counts |
| One file for each node, updated in place | A crash in the middle damages the last good checkpoint |
| **An immutable segment for each writer and checkpoint** | One live block keeps a whole segment; whoever plans a checkpoint must rewrite sparse ones |

A reference to a block carries its hash, so a reader trusts neither the disk nor the store that answers. The hash is
also written in front of the block. That costs 40 bytes, and lets a store check a segment while it copies it: otherwise
making a lost copy again could turn one damaged copy into two.

Nothing records where a segment lives. Such a table would be wrong after every lost disk, restored disk and new copy.
Asking each store takes one round trip, and a node that returns with an old or empty disk simply has less to offer.

The worker writes the file, but the daemon makes it, and keeps it only while the worker's connection is open. So a
killed worker leaves nothing, and the rename that publishes a segment happens under the same lock as the fence. An
`O_TMPFILE` would clean up by itself, but NFS has none, and the worker would then publish without the fence.

## Writing without stalls

A thread follows the writers, syncs every 16 MiB and drops those pages from the cache. `append` never waits for it; the
bulk saver calls `pace` between blocks, which waits once 128 MiB are unsynced. `O_DIRECT` would put the disk's latency
under the page lock. Hashing could be left to the copier, but then the reference would not be ready when `append`
returns, and the hash would vouch for what the disk gave back rather than for what was in memory.

`cargo bench -p tessellate-store`: four stores on one virtual disk, 2 GiB each, all at once. One run, on a 32-core
machine with a load average of 65.

| Step, for 8 GiB | Seconds |
|---|--:|
| Append | 3.5 |
| Sync, read back, check, send, and sync the second copy | 7.5 |
| Load from the node's own disk, 8 threads a node | 5.4 |
| Load from two other stores | 3.7 |

One `append` of 256 KiB took 159 us at the median and 695 us at the 99th percentile. The worst of 32,768 took 55 ms; with
twice as many runnable threads as cores, we cannot say whether that was the file system or the scheduler. The first load
reads from the disk; the second finds one of its two copies in the cache, which is probably why it is faster.

The second copy is sent after the first is complete, so it is read back from the disk. Sending while appending would
overlap the first two rows, but ties the writer to one replica from its first byte. It is the next thing to try.

## Requests that come late

The rules are in `protocol::commit`, apart from any I/O. Three came from asking what a request does if it sleeps:

- "Delete all but these" is not safe even within one epoch. If it times out and arrives after the next checkpoint, it
  deletes that. So it names the last checkpoint that it knows of, and spares later ones.
- A mark for checkpoint 6 may reach one store and never be confirmed; the next epoch goes back to 5 and collects 6. So
  marks are ordered by epoch first, and a launcher marks the checkpoint that it resumes from.
- Forgetting a job leaves its ledger, a few dozen bytes, or a sleeper could start the job's directory again.

The first version recorded its fence before it collected anything. On a full disk it could do neither, for good. Now it
deletes first in that case. A test fills a real 8 MiB file system.

## Known limits

- A segment that is being written when its connection breaks fails, and its checkpoint must be tried again. Other calls
  are repeated.
- Segments are not encrypted on disk. Workers compress large parts: see [capacity.md](../scale/capacity.md).
- Machines are told apart by boot id. Virtual machines restored from one snapshot share it, and need `--machine`.
