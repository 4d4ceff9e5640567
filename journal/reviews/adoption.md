# Review of the adoption fixes

**Tried.** `adopt` was killed at each of its first 45 and last 150 `ptrace` requests. The program had live values in its registers, flags and red zone, a thread on
a signal stack and one in `sigsuspend`. It survived each time, and so it did a second adoption after every seventeenth. Nine kinds of transfer, on pipes,
a terminal and sockets, went through a refusal, a kill and an adoption. `leftover.rs`, the semaphores and the signals around the hand-over were only read.

**Broke.** `failed-adoption-cuts-write-short`, `adopt-cuts-sendfile-short`, `checkpoint-cuts-sendfile-short` and `adopt-cuts-random-bytes-short` are fixed. `adopt-cuts-sendmmsg-short` and
`adopt-killed-early-disturbs-a-call` are open.

**By reading.** An old signal frame in a part of a stack that is live but unwritten can cause a needless refusal. It harms nothing.

**Changed tests.** No case's body was changed. `a_signal_to_the_process_stops_the_job_which_can_be_resumed` now wants a halt without its pipe, and the same result as before with one. It is as strict.

## The fixes that came of that

**Tried.** A reset, a signal and a cancellation in a call that a refused adoption had cut short. Other reads of `/dev/urandom` and `/dev/zero`, adopted and refused.
A job's `sendfile` with a signal, a time-out, a socket that does not block and a peer that goes away, against the native call.

**Broke.** Four came with the fixes. `failed-adoption-hides-a-reset` and `sendfile-to-a-reset-peer-raises-sigpipe` have been mended.
`failed-adoption-makes-write-deaf-to-signal` and `cancel-after-failed-adoption-skips-destructors` are open. The fixes stay, since each of these needs a second event, and the short count needed none.
`adopt-cuts-pread-of-random-bytes-short` is at 13fc655 too.

## The wait in `poll`

**Held.** Python in a large write, through three refusals in a row, with ignored signals and with a stop in between.

**Broke, and open.** `failed-adoption-cuts-write-to-closed-number` is new. The wait stays, since a signal or a reset is more common than a descriptor closed under a call.

## A second review

**Tried.** Twenty programs, each against its native run: waits for locks, semaphores, signals, queues and FIFOs, transfers on their own pipes, seals and queued signals.

**Broke.** `adopt-drops-message-queue` is fixed. So, later, was `adopt-cuts-recvmmsg-short`. A job also forgets the program's nice value, and that it was a subreaper.

## The rest of a `sendmmsg`

**Held.** 3 and 200 messages, some empty, over TCP and Unix sockets, with and without a time-out, through over 20 refusals each and through an adoption. So did `recvmmsg`, once it was mended.
`adopt-cuts-splice-short` is open.

**Changed tests.** The cases that use a timer on CPU time in place of an `eventfd` are as strict: the refusal still comes after the stop. The one for `sendmmsg` is
stricter, since it checks the bytes and each length. With its FIFO, `adopt-killed-early-disturbs-a-call` still shows both harms.

## Splices and copies

Held, adopted or refused: a copy of half a file, and one with a length far beyond its end, by the descriptors' own offsets. The fifth and sixth arguments' registers came back as they were.

Broke, and fixed: [a copy within one file went too far](../bugs/adopt-copies-a-file-into-itself-twice.md).

Weak, by reading: if the call for the rest fails with `EDQUOT` or `ESTALE`, the program gets that error and not the first part's count.

Changed tests: `adopt-cuts-splice-short` demands what it did, and now also after two attempts. `adopt-cuts-copy-short` copied a whole file, which hid a call for too much. Its file is now longer at first, and then as long as the copy again. No bug had hidden meanwhile.
