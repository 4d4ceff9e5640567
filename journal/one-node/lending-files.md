# Lending files to nodes

## The problem

Every call on a descriptor was a round trip to the launcher: 15 to 90 µs on one host, and 1.2 ms over the slow link. We counted
the real programs' calls with `strace`, on 19 MB of reads (3 MB for minimap2), and later ours with `origin_calls` and
`calls_on_loan` in `--stats`:

| Program | What it mostly does | Round trips before | With loans |
|---|---|--:|--:|
| ABySS | 180,000 times `lseek(fd, 0, SEEK_CUR)`, and 4,700 reads | 184,874 | 213 |
| SOAPdenovo2 | 5,700 reads, 1,200 sequential `pread`s from AIO threads, 1,100 writes | 10,064 | 2,436 |
| xz | 1,200 reads and 470 writes of 8 KiB | 1,844 | 211 |
| minimap2 | 380 reads and 100 writes | 634 | 181 |
| KMC | 512 temporary files, large transfers, short threads | 3,723 | 3,578 |
| BCALM | 18,500 opens, of which 12,000 fail, and a few calls on each of 2,000 files | 53,864 | 48,072 |

Most programs make long runs of one small call on one descriptor. That is what a loan removes. The last two do not.

## The design

After six such calls in a row from one node, the origin lends it the descriptor (`protocol/src/loan`). A reader keeps the offset
and fetches ahead, in pieces that grow from 128 KiB to 1 MiB. A writer answers at once, and sends what it has gathered whenever
its last piece has been stored. Every other call first imposes an embargo, which recalls the loans that it could see or spoil.
A loan that served under eight calls doubles the run that earns the next, so a descriptor that nodes really share stays at the origin.

These choices were reasoned about, not measured:

- **One request in flight for each loan.** Then nothing can arrive after its loan has gone, writes need no sequence numbers, and a
  loan needs no name. The price is that the link idles between pieces: 141 of 200 MB/s.
- **No cache.** A byte is served once and going back ends the loan, so a program that polls a file never sees old text. The end of
  the file is always the real one. For bytes that another process overwrites just ahead of the reader, the origin looks at the
  file's change time every 20 ms. A kernel lease would be exact, but only a file's owner may take one.
- **No timer on the node.** A write leaves at once if nothing is in flight. To make batches, the origin holds back its answer to a
  small piece for 5 ms.
- **A late write error halts the job.** Reporting it at the next call, as NFS does, loses it in every program that ignores `close`.
  Instead we do not lend where an error is likely: with under 1 GiB free, or a limit on file size.
- **The end of the program waits for its loans.** Otherwise a node that died just then would take the last writes with it, and the
  job would still count as finished.
- **Of the pipes, only held output is lent.** We empty that pipe ourselves. Any other can block for ever, and so would its recall,
  and with it a checkpoint.

## What it gains

All on 8 cores of a machine that was **heavily shared** (load 30 to 40 on 32 cores), in three rounds of every variant in turn.
Single calls varied up to tenfold between rounds, so trust the counts above and the large ratios only. Medians from
`workloads/filecalls.c`, with and without `--no-file-loans`:

| | Native | One node: off | on | Slow link: off | on |
|---|--:|--:|--:|--:|--:|
| Asking for the offset, µs | 0.1 | 15 | 1.8 | 1,146 | 2.5 |
| Reads of 4 KiB, MB/s | 5,088 | 136 | 613 | 3 | 141 |
| Reads of 128 KiB | 6,700 | 592 | 724 | 65 | 141 |
| Reads of 32 MiB, which are never lent | 4,275 | 723 | 595 | 143 | 142 |
| Writes of 4 KiB | 1,345 | 60 | 508 | 3 | 137 |
| Writes of 128 KiB | 2,000 | 576 | 590 | 62 | 135 |
| `fstat`, never lent, µs | 0.2 | 88 | 83 | 1,218 | 1,311 |

Seconds on one node with 8 threads, each round in order:

| | Native | Off | On | On, and reading directly |
|---|---|---|---|---|
| ABySS, 1 Mb genome | 4.8, 6.9, 7.3 | stopped at 30, each time | 5.4, 8.1, 8.5 | |
| `xz -1`, 160 MB | 3.2, 2.9, 6.5 | 4.2, 4.5, 8.6 | 3.1, 2.8, 5.9 | |
| KMC, 5 Mb | 1.9, 2.0, 2.8 | 3.1, 2.9, 3.8 | 3.0, 3.2, 3.6 | 3.3, 2.7, 3.2 |
| BCALM, 5 Mb | 7.2, 11.1, 10.8 | 19.2, 23.6, 19.9 | 18.8, 19.2, 22.8 | 15.1, 16.2, 18.4 |

It costs a node up to 2 MiB for each of at most 32 loans, outside the guest's budget. A call that has to recall a loan waits one
to three more round trips. What other processes can notice is in [files-and-failures.md](../../docs/files-and-failures.md).

## The alternative: reading the inode directly

A node on the launcher's machine can open `/proc/LAUNCHER/fd/N` and read a claimed range itself, without the encryption and most
of the copies. We built that as a trial, for reads of over 1 MiB. They went from 595 to 2,313 MB/s. KMC's time did not clearly
change, and BCALM's fell by about a sixth, though that variant always ran last.

It is no replacement for loans, since the offset stays at the origin and other machines gain nothing. As an addition it needs a
sure way to know that a node is on the same machine, and a way back when the open is refused. We left it out for now. It is the
next thing to build for one node: a profile of a plain copy is flat, spread over encryption and half a dozen copies.

## What is left

KMC and BCALM are still about 1.5 and 2 times slower on one node, and files are only part of that. BCALM makes some 75,000 round
trips at that size: opens, `stat`s and closes by the thousand, and 15,000 writes of 4 KiB that are spread too thinly to earn a loan.
The next idea is to lend a small file whole with the reply to its `open`. From another node, reading `/proc/self/status` takes about
seven round trips. Input from a pipe is not read ahead.

## What we got wrong

- We took one of the origin's descriptions to be one offset. Two descriptors that the launcher inherits can share one, as after
  `3<&0`, and reading one did not recall the other. The check for a moved offset halted the job, but only after wrong bytes had been
  read. Inherited descriptors of one file now count as one.
- For the same reason standard error was written behind when checkpoints were off: nothing there marked it as inherited.

The randomized test compares every answer with a model that has no loans. We seeded six bugs in the lender and the borrower by hand,
and it caught them all, one of them only at seed 741 of 2,000.
