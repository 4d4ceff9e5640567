# Sharing mapped and lent files with other processes

## The problem

A large shared mapping is a copy of its file, and a lent file is written behind. Five cases gave status 0 with a wrong answer when another process used the same file:

- A copy missed the stores of a process that `/proc` did not show.
- A copy followed its file late. After 3 s of work a file got only a tenth of the time, and a call looked at only 64 files.
- Another process, told that a file was done, read zeroes.
- An index was written before its data, since each loan had its own queue.
- An overwritten library was mixed if it was mapped twice.

Each earlier fix had made the copy follow its file a little better, and had left a narrower case.

## The rules

1. **Times are trusted only if the kernel vouches for them.** A read lease shows that nobody has the file open or mapped to write. Failing that, `fdatasync` makes the
   next store alter the time, on a list of file systems that excludes tmpfs. Otherwise pages are compared, and a loan for reading ends at any news.
2. **If another process changes a page that the job holds, the job halts.** Any other change makes the mapping direct, at any size, if its file is open for writing.
   No page is held across a lock on its file, nor a writable one across a child's start. Pages that were only read are read afresh after a child.
3. **Stores are saved before any call that could tell of them**, and their pages are dropped. Nothing is lent for writing while a copy may hold stores.
4. **Writes land in order.** All loans for writing are with one node, and share one queue. Any other write recalls them.
5. **What was read from a library is remembered until no mapping of it is left.**

A halt may come late, as long as it comes before status 0. So on tmpfs the pages are compared in a tenth of one core's time, and when they are given up, and not at each call.
A page that was only read costs 8 bytes, for its XXH3 hash.

## What it costs

Seconds, three runs of each in turn, on two nodes of two cores of a busy host, with `--placement spread` and no checkpoints. These are small C programs, and no real one was timed.

| Program | 659e4096 | Now | The rule that costs |
|---|---|---|---|
| 16 threads write 16,000 blocks of 4 KiB under a mutex, and every 100th logs to standard error, a file | 0.54, 0.54, 0.59 | 0.66, 0.68, 0.73 | 4: a recall for each line |
| The same, with `--link-delay 200us` | 0.60, 0.55, 0.61 | 0.78, 0.85, 0.82 | |
| 100,000 small writes, to two files by turns | 0.43, 0.40, 0.41 | 0.45, 0.51, 0.50 | 4: a real call for each |
| 16 threads each write 1,000 blocks to a file of their own | 0.17, 0.16, 0.18 | 0.47, 0.47, 0.39 | 4: one node at a time has loans |
| The same, with `--link-delay 200us` | 0.20, 0.17, 0.19 | 0.60, 0.62, 0.66 | |
| 16 million random loads from a read-only index of 512 MiB, with output | 1.56, 1.36, 1.37 | 1.40, 1.28, 1.43 | None |
| A temporary file of 128 MiB is written and read back | 0.70, 0.68, 0.71 | 0.73, 0.76, 0.76 | 1: a sync |
| A mapped file of 256 MiB is filled in order, with a line of log for each MiB | 2.49, 2.03, 2.41 | 1.91, 1.79, 2.39 | None |
| A mapped table of 64 MiB is updated at random, with 10 lines of log | 1.05, 1.06, 1.30 | 5.72, 6.47, 7.19 | 3: **the table is saved and read again for each line** |

The last row is the real price, and grows with the table and with the number of lines or writes. To lower it the nodes must know which pages of a writable copy are dirty, so that the clean ones can stay.

## Options

- **Recall every loan for writing at any change to a file**, with a queue for each loan. That is one line, but two files that are written by turns then never both have one.
  It was not timed. With `--no-file-loans`, which it would come to, that program takes 1.17, 1.09 and 1.00 s, and the one with the mutex 2.00, 1.86 and 2.04 s.
- **One queue** keeps the batches. It is not enough alone: each file's write recalls the other's loan before that has earned its own. So a node's recently written files are lent together.
- **Save without dropping** would send all that was ever touched at each call: 32 GiB for the program that fills 256 MiB. Reasoned, not run.
- **Save only when somebody opens the file.** A write lease would say so in time, but it is refused while the job itself has the file open twice. inotify says so too late.
- **Merge the two sides' bytes**, as before. That keeps both writers' slices of one page, but cannot be right for a counter or a lock. We left it for the instant after the job's own write, and [that lost a store](../bugs/own-write-hides-anothers-store-to-a-copied-mapping.md).

## What we got wrong

We expected most cases of the group `mapped` to turn into halts. Two did. In the rest the job tells the other process to go on, which drops its pages, so it holds none when they change.

## What is left

- Pages are read by the extent, so the job can hold one that the program never touched. Two tasks that fill neighbouring parts of one file may halt, or else go direct and crawl.
- A change that is made and undone between two looks is not seen.
- A process that polls a copy's file sees a store only at the job's next call that could tell of it.
