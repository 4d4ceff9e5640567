# Sockets, in a job that can go back in time

## The problem

Larkspur's assembler is a commercial binary, and such binaries call a licence server and read the machine's MAC address. We refused every socket, so they did not start.

Forwarding the calls is the easy part. Descriptors were already real ones of the launcher's, and a blocked call could already be cancelled with no effect. The hard part is a
rollback. Memory and files go back to the checkpoint, and the server does not. If the program sends a record again, the server may store it twice. If it had read some bytes, it
will never get them again, and will take the next ones in their place. Either would be a wrong answer that nobody sees.

## What a rollback should do

**Hold what is sent until a checkpoint commits it**, as we do for piped output. That is exact for sending, and it is what Remus does for virtual machines. But a program that asks a
question waits for the answer, so each heartbeat would cost a checkpoint, which takes minutes for 240 GB. It also does nothing for what is received. We did not build it.

**Record what is received, and play it back.** The program would have to send the same bytes in the same order the second time. Its threads are scheduled differently each
time, and licence protocols use nonces and the time, so it would not. We did not build this either.

**Refuse, unless the user says that it is safe.** This is what we chose, and what we already did for child processes. The first traffic after each checkpoint is written to the undo log before
it goes out, and a recovery that finds such a record halts. With `--reset-connections` it goes on, and the program finds its connections reset. Programs must cope with that anyway.

Three details decide whether that is right and usable.

1. **A connection that the job has not touched is kept.** The simple design closes all sockets with their epoch. Then `drain` would break a connection although no work is lost, and a program that checks out
   a licence and keeps its connection idle for four days could survive no failure. But the launcher still has the real socket, and if nothing has been sent or received since the checkpoint, it is exactly as it
   was, apart from having more to read. So each socket has a version that changes with everything that the job does to it. The checkpoint saves that, and the next epoch takes over the sockets whose versions match.
2. **A reset must never look like an end.** Linux reports `ECONNRESET` once, to whichever call comes first, and after that a read returns zero. If a write had used up the error, a reader would take half a
   download for the whole. So our reset connections fail at every read. The other direction has the same trap: an ordinary `close` would tell the server that an upload was complete, so we close with a reset.
   The test fetches a page with `curl` over HTTP/1.0, where the end of the connection is the only end that there is. After a rollback, `curl` exits 56.
3. **Look-ups do not count.** Once sockets worked, the C library would use them for `getpwuid` and `getaddrinfo`, and on a cluster with `sssd` nearly every program would have "sent something". So traffic
   to the kernel's routing tables, to port 53 and to the local name services is not logged. A checkpoint waits while the kernel or a local service is in the middle of an answer, because glibc would hang or conclude that there is
   no such name. It does not wait for DNS, where a lost datagram is normal. `nscd` stays hidden as before, since it hands its clients memory to map, and no node would see that change.

What comes in is logged after it has been read, and not before. Otherwise a thread that merely waits in `recv` would mark every checkpoint's interval as having traffic. That is safe, since a launcher that dies
between the two takes the socket with it.

## Calls that are interrupted

A thread may be moved or stopped in the middle of any call, and the call is then made again. Three kinds needed more than that.

- `MSG_WAITALL` goes on from the bytes that it has. The origin says whether it was we who cut the transfer short. Before going on it polls, because an error that follows the last bytes belongs to the program's next call.
- `SO_RCVTIMEO` would start again at each move, and so might never end. The origin now hands back the deadline with the cancelled call, and the next attempt brings it along.
- An interrupted TCP `connect` goes on in the kernel, and a second call waits for that same connection. This needed nothing, though we had expected `EALREADY`.

## How it was checked

| Check | Result |
|---|---|
| Python 3.11's `test_socket`, on three nodes with a move every 200 ms and a checkpoint each second | 479 of its cases pass natively, and 447 here. Of the other 32, 31 pass descriptors over a socket and one sets the host's name. Both are refused by name |
| Four threads that each make 150 look-ups through a DNS server of our own, spread, with a move every 2 ms, a checkpoint every 30 ms and three workers killed | Every answer was right in three runs, without the option |
| A licence client with numbered heartbeats, whose server demands each exactly once on each connection | Passes through moves, checkpoints and a `drain` in the middle of a reply. It halts or connects again after a kill, as promised |

We broke the code on purpose in six ways to see the tests fail, and one of them passed half of the time. **`--migrate-every` hardly ever moved a thread that was blocked in a call.** Such a thread counted as stalled on
a fault, and was left alone after its first move. That had weakened every test of a blocked pipe or `poll` too. Now it is moved like any sleeper, and the broken time-out hangs in three runs of three. All the other guests still pass.

Reading the code again found two more mistakes. A listener that had only accepted a connection was closed and bound again, which fails while a connection that was kept still has its port. And a send on a socket that the
program had inherited was not logged at all. Each now has a test.

## What is left

Descriptors cannot be passed, because one that is in flight could not be saved, and a file that came in that way could not be rolled back. A connection from the job to itself counts as leading outside.
The list of name services is ours to keep up, and only netlink and DNS have been tried for real.
