# Reading input on the node that needs it

All input crossed the launching machine's link. On a real cluster the reads are on a file server that every node can see, so that link
is a needless limit. But a node that reads *another* file of the same name gives a wrong answer in silence.

## What there was

A single reader was already not held to a round trip for each read: [a loan](lending-files.md) reads ahead for it, in pieces of 1 MiB. What was
missing was the other case, in which many threads each `pread` a piece of one file.

## Who decides the offset

| Option | Verdict |
|---|---|
| Lend the descriptor to every node at once, for reading by position | Reasoned only. No round trip at all, but the lender allows one borrower, and a `close` would wait for a thousand recalls |
| **Make the call at the origin as before, and answer with where the bytes are** | Built. One short round trip for each read. The offset, the size, writes behind and the order of calls need no new rule |

The node keeps nothing. It opens the file for each MiB, which is also what makes NFS check its cache. If anything is amiss it asks the origin
for the rest, and the origin then stops offering that descriptor to that node.

## Knowing that it is the same file

| Evidence | Verdict |
|---|---|
| The name, size and time of modification | `cp -p` makes those |
| A hash of some samples | Two files of reads can agree in all of them |
| A hash of everything | Every node would read all 29 GB to be allowed to read its own gigabyte |
| **The inode, size and time of change, on a volume that is known to be one** | Kept. No program can set a change time |

A volume is known to be one if both sides run under the same boot of the same kernel and see the same device, or if both see the same kind of network
file system. Machines that were cloned from one image have equal inode numbers and devices, and so do not count. On a network file system
the file must also have been left alone for a minute, since two writes within one tick of the server's clock leave the same time. As a last check,
the origin sends the first 512 bytes of each read, and the node compares them.

**No network file system was available, so only the first case has been run.** One test leaves a decoy under the name that the origin gives, with the same
size and first page, and the node refuses it.

## Measured

On half of a shared host, three runs of each in turn, with and without `--no-file-loans`. The input was 370 MB of FASTQ.

| | Through the launcher | Directly |
|---|---|---|
| The stand-in's loading, 64 threads on four nodes, 1 ms and 50 MB/s apart; seconds | 0.95, 0.93, 0.88 | 0.66, 0.67, 0.56 |
| `dd` in blocks of 32 MiB, on the launcher's machine; GB/s | 1.0, 0.95, 1.2 | 1.2, 1.2, 1.3 |
| The same in blocks of 128 KiB | 1.6, 1.6, 1.6 | 1.5, 1.6, 1.5 |

The first gain is small because the launcher compresses what it sends, and because our model of a slow link limits each receiver and not the sender.

## What is left

Large reads in order are now [lent in place](gathered.md#reads-in-place). Mapped files, and the pieces that are read ahead, still come from the launcher. So a program whose threads each read a file of their own in small pieces gains nothing.

The 75 s that the 240 GB run spent loading were not the link's fault, and those machines share no file system. The threads were kept on one node, because
the stand-in takes two global locks for each piece of 900 KB.
