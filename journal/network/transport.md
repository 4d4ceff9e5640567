# The transport

## The problem

Every remote fault is two or three messages, and traffic must be authenticated and encrypted. On loopback a bare
TCP request with a 4 KiB reply takes 62 us, nearly all of it spent waking idle cores. So the aim was to add no
wake-up, no system call and no copy to that floor, and then to see what encryption costs.

All figures are from one 32-core Intel virtual machine that was busy with other work (load average 20 to 50).

## What a message costs

The sender serializes into the connection's buffer, encrypts there, and calls `send` on its own thread. The receiver
makes one `epoll_wait` and one `recv`, decrypts in place, and runs the handler on the same thread. Epoll is
level-triggered, so there is no second `recv` to find the socket empty. That is one system call more than the floor,
and one copy more: the serialization.

`cargo bench -p tessellate-net`, against a C program that blocks in `recv` and does not encrypt. Medians, in us:

| Reply | Two idle cores: bare | mesh | One core: bare | mesh | Of which AES-GCM |
|---|--:|--:|--:|--:|--:|
| 4 KiB | 62 | 79 | 6.4 | 8.5 | 1.3 |
| 64 KiB | 78 | 117 | 13 | 33 | not measured |
| 256 KiB (an extent) | 96 | 196 | 32 | 125 | 63 |
| 1 MiB | 247 | 892 | 229 | 532 | not measured |

With eight extents in flight, one connection carried 1.9 GB/s. Bare TCP carried 2.7 GB/s with one in flight.

The first pair of columns suggested that the mesh adds 17 us to a page. A second run gave 8 us for the mesh and 51 us
for bare TCP: the figure is decided by where the scheduler puts the two threads. So both were run again under `taskset`
on one core (twice; the second is shown), where only the work counts. The mesh adds 2 us to a page, over half of it
encryption. Waking a core costs many times more, so where the I/O threads run matters more than anything in this crate.

The 892 us was measured when a send buffer shrank to 1 MiB after each message, so that this size reallocated every
time. Several MiB are now kept. For an extent, encryption and the copy do not overlap with the transfer, because a frame is
sealed whole. Sealing in pieces would overlap them; it was not tried.

An async runtime, or a queue to a sending thread, was ruled out without being built: each hand-over to a sleeping
thread costs about 30 us here, half of the bare round trip.

## The cipher

Microseconds to seal and then open one message, best of 15 runs:

| | 32 B | 4 KiB | 256 KiB |
|---|--:|--:|--:|
| `snow`'s transport, its own AES-256-GCM | 0.72 | 3.43 | 184 |
| `snow`'s transport, on `ring` | 0.18 | 1.22 | 79 |
| `ring` in place, ChaCha20-Poly1305 | 0.38 | 4.57 | 270 |
| `ring` in place, AES-128-GCM | 0.15 | 0.93 | 51 |
| **`ring` in place, AES-256-GCM** | 0.16 | 1.10 | 63 |

Noise's own transport was closer than expected: 25% slower on an extent. It still lost, for two other reasons. It
stops at 64 KiB and cannot work in place, so large messages would be cut up and put together again. And its state cannot
leave the process, while ours must pass from the daemon to the worker. So `snow` does the handshake (`NNpsk0`, 203 us
of computing for both ends), and the frames use the two keys that it yields, with Noise's rule for nonces. The price
is a framing of our own, in one short file. AES-128 would save 0.2 us a page, which is not worth leaving the
handshake's cipher suite. A key is replaced by its hash after 16 GiB.

The first message of `NNpsk0` can be replayed by anyone who saw it. So the gate acts on nothing until the dialer has
also sent a frame under the new keys. Opening a connection takes three round trips with TCP's own.

## One connection for each pair and lane

Two workers often dial each other at the same moment. Letting both connections live is simplest, but each would then
carry one direction, so every message would be answered by a bare acknowledgement, and resending after a break would
have two streams to reconcile. Instead the accepting worker gives a verdict, and when calls cross, the lower-numbered
node's is kept. This was reasoned, not measured.

The bulk lane has its own I/O thread as well as its own connection: at the rate above, opening a 16 MiB frame takes
about 2 ms, and a fault would wait behind it.

A route outlives its connection: see `reconnection.md`.

## The slow link

`tc netem` needs privileges, and shapes a device rather than a node. Holding frames at the sender would need a timer
thread, whose wake-up would come on top of the real transit. So frames cross at once, stamped with the time at which they
would have left, and the receiver's I/O thread holds them on a timerfd. The timer's wake-up takes the place of the
socket's. With 1 ms and 200 MB/s:

| Reply | Model plus the 4 KiB loopback trip | Measured median |
|---|--:|--:|
| 4 KiB | 1,100 us | 1,091 us |
| 64 KiB | 1,407 us | 1,416 us |
| 256 KiB | 2,390 us | 2,417 us |
| Stream | 200 MB/s | 200 MB/s |

What it does not model: TCP's windows and slow start, and the handshake, which runs at loopback speed. The launcher is
on node 0's machine for delay, but has a bandwidth cap of its own.

## Bounds

At first nothing bounded a queue, and no connection was closed: see `many-nodes.md`.
