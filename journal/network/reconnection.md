# Surviving a broken connection

## The problem

At first a broken connection halted the job. Over a night, 32 machines hold some 2,000 connections, and a reset should
cost a delay, not a rollback. The protocols above need each message once and in order, and the path of a fault must not
gain a system call or a copy.

## What is kept

Frames are sealed in place, under keys that belonged to the connection. To send one again:

| Option | Trouble |
|---|---|
| Keep a plain copy | One more copy of every page |
| Open the old frames and seal them again | Each old connection's cipher must be kept in step with the acknowledgements |
| **Give the stream a key of its own, and write the same bytes again** | One more frame at the start of a connection |

Only the last was built. Each end picks a random key for what it sends, and states it at the start of every connection,
with the position from which it will send: the last that was acknowledged. The receiver skips what it has. Nothing is
negotiated, so any series of connections gives the same stream, and when both ends redial at once the tie-break only has
to settle in the end. A nonce is never used for different bytes. A damaged frame is now mended like any other break.

Every frame carries an acknowledgement. One goes alone only after 1 MiB or 250 ms with nothing to ride on.

## What it costs

`cargo bench -p tessellate-net` on one core, old and new builds in turn, best median of eight runs. The machine had a
load average of about 60, and single runs differed by up to two and a half times, so only the best says anything.

| Reply | Before | After |
|---|--:|--:|
| 4 KiB | 8.5 us | 8.8 us |
| 64 KiB | 32.8 us | 33.1 us |
| 256 KiB | 104 us | 104 us |
| 1 MiB | 507 us | 580 us |
| Eight extents in flight | 1,748 MB/s | 1,518 MB/s |

A fault costs the same. The last two rows lose 13 to 14%. Our guess is that buffers now wait for their acknowledgement
and so are colder when they are used again; that was not checked.

## Dead, or only out of reach

After a break the mesh dials at once, and the answer says which it is. The daemon may say that the worker is gone, or
nothing may listen. Otherwise, after 8 s of waiting with nothing heard, the peer is reported as unreachable. That report
is not final: the mesh keeps its data and goes on dialling, since only the launcher knows whether there is a checkpoint
to go back to, and a worker must outlast a launcher that is only paused.

The first idea was to count the time since the last acknowledgement. But acknowledgements travel in the stream, so on a
slow link they queue behind the peer's own backlog, and a healthy peer would be reported. So anything that arrives
counts. A one-way partition is still caught, by the end that hears nothing.

A connection that is silent for 3 s is dialled again, because TCP doubles its wait after each loss, and would make a
partition of 7 s last nearly 13.

## The control connection

A daemon cannot tell a dead launcher from a broken connection. It now keeps a worker for 15 s without one, and kills it
at once when it is told to, or when a newer epoch of the job arrives. Local nodes still die with the launcher.

## What was tried against it

- Through a proxy: about 2,800 broken connections among four meshes under load, flipped bits, connections that swallow
  everything, and a one-way partition. These are in `crates/net/tests/net/breaks.rs`.
- By hand, between two network namespaces, with threads migrating every 5 ms: 470 sockets killed with `ss -K`, then
  one-way partitions of 7 s and 12 s. The job gave the right answer.
- After `kill -9` of a worker or its daemon the launcher had exited in 0.31 s, of which 0.30 s is its own wait for last
  words. A killed launcher's worker was gone in 15.0 s, and in 18.4 s when the launcher's machine fell silent too.
