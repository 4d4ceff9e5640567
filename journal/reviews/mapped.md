# Review of the fixes to mapped files

**Tried, and held.** A job with a writable mapping was ended by `exit`, `abort`, SIGKILL, SIGSEGV, SIGBUS and `pthread_exit`: while stopped, during
`execve`, from eight threads at once, and with threads in pipes, locks, forks, `system`, `msync` and `madvise`. Threads stored while others wrote to the
file, dropped, remapped and protected the same pages. A mapping of 96 MiB came through checkpoints and two killed workers, one as the program ended.

**Broke, and fixed.** The first three were made or widened by the fixes.

- [Long writes to a mapped file were mixed](../bugs/long-writes-to-mapped-file-are-mixed.md)
- [A child of `vfork` held up the job's end](../bugs/vfork-child-holds-up-mapped-jobs-end.md)
- [A record became a mixture of two writers'](../bugs/mapped-record-is-mixed-with-others.md)
- [A write to a large mapped file undid another process's bytes](../bugs/write-to-large-mapping-reverts-others-bytes.md)
- [An idle child's stores were lost](../bugs/idle-childs-mapped-stores-are-lost.md)
- [A private mapping missed writes after a guess](../bugs/private-mapping-misses-writes-beside-stores.md)
- [Reading ahead missed stores that a new file announced](../bugs/read-ahead-misses-stores-told-by-a-name.md)

**Broke, and open.** `private-mapping-misses-some-own-changes`, `read-ahead-misses-stores-told-by-a-count` and `mapped-store-of-old-value-is-lost`. The last
is new with the baselines. They stay, since without them a program undoes others' writes to pages that it has merely read.

**Only read.** Loans on a file server whose clock is behind: a file may be lent before its times can show the next change.

**Changed tests.** `execve_also_waits_for_a_thread_that_is_made_meanwhile` keeps every check and adds one. No case's body has changed.

## The seven fixes above

**Tried, and held.** Orphans that had stored were stopped, in `system`, in `posix_spawn` or had forked again when the job ended. A private mapping was stored
to by `read`, `memset`, atomics and backwards. New names were found by `stat`, `rmdir` and `O_PATH`. SQLite in WAL mode ran beside children that read
it, and Python's `multiprocessing` shared an array with forked workers. Neither met the halt for mixed records.

**Broke, and fixed.** The first three held at 13fc655.

- [A store over the program's own write was lost, or halted the job](../bugs/store-over-own-write-is-lost.md)
- [A long write undid later stores](../bugs/long-write-undoes-later-stores.md)
- [A child of `vfork` held up a job that had forked](../bugs/vfork-child-holds-up-forking-jobs-end.md)
- [A signal lost an orphan's stores](../bugs/signal-loses-orphans-mapped-stores.md)
- [Reading ahead missed what `chdir` or `statfs` learned of](../bugs/read-ahead-misses-stores-told-by-chdir.md)

**Broke, and open.** `mapping-misses-other-processes-stores` and `growing-write-undoes-later-stores` are old. `refilled-shared-array-halts` is new: an
ordinary Python program meets the halt for mixed records. The halt stays, since without it that program's array would be a mixture.

**Only read.** If a page is known only by its hash, another process's first change to it is undone if it falls between the saves before and after a write
to that page. LMDB was not run.

**Changed tests.** The origin's tests give `Occasion::Plain` where they gave `are_patched: false`, which means the same. No check has changed.

## The last fixes

**Broke, and open.** `write-to-mapped-file-undoes-others-answer`, which 13fc655 has too, and `read-ahead-misses-stores-told-by-getcwd`. No fix has been tried.

**Held.** 6,000 random writes, appends, stores, truncations and punched holes on a file whose mapping is longer than it, against a model. News by `F_GETLK`.
SIGTERM while an orphan that has stored is in `system`, stopped, opening a named pipe, forking, or waiting for a child of `vfork`: the job ends at once with 143, and the store is in the file.

## Direct mappings

**Broke, and mended.** `mapping-is-copied-as-child-starts`. The older cases had come to test direct mappings only: `copied-mappings-lose-stores` runs them on copies.

**Slow, and kept.** 100 million accesses to a 64 KiB file took 0.2 s. They would now take over half an hour if any child is running, or if they all load one word.
A copy would miss another program's stores there, so a warning now names the file and the remedy. SQLite's WAL mode and Python's `spawn` pools are slow but right.

**Held.** Some 300 probes against Linux: integer, atomic, vector, x87 and string instructions, aligned or not and across either edge; system calls with buffers there;
`mprotect`, `mremap`, `ftruncate`, `fork`; every kind of mutex; a stack in the file. Counters, a semaphore, a growing mapping and SQLite after a killed node or launcher;
counters and SQLite after a stop. Forty changes between direct and copy under four threads. LMDB was not run.

**Differs, and left.** A masked vector access that runs past the end of the file may store its first part, or load with no `SIGBUS`. A `write` to a pipe from such a buffer is short, for `EFAULT`.

**Changed tests.** The two cases of `warned.c` map 1 MiB, since a small file rightly gets no warning. The origin's tests only gained fields. No check is weaker.

## The last fixes

Read: every way in which a private mapping changes its rights (`mprotect`, `mremap`, `MAP_FIXED`, forked children, the loader, adoption, a restore), the size of a spool's pipe, and children's writes by paths that are not followed.

Broke, and undone: marking a file only when a private mapping loses the right to write. Two threads' calls of `mprotect` could pass each other, and a later write to the file then erased a private store.
`private-mapping-misses-writes-beside-a-writable-one` is open again, and its case now checks that too.

The tests of an old directory wait for events, and again need two reports within 5 s of each other.

## Variants of the first cases

**Held.** 39 ways to end, move, replace or truncate a writable shared mapping, small and large, against Linux. Eight ways to replace a mapping under readers.

**Broke, and fixed.** 21 ways to change a file were tried under 12 kinds of mapping, at three sizes. That and reading found
[lost stores when two threads call `mprotect`](../bugs/racing-mprotects-lose-stores.md), [pages that outlived a truncation](../bugs/private-mapping-keeps-truncated-pages.md),
[stores that were taken for holes](../bugs/mapped-stores-are-taken-for-holes.md) and [a hole that filled the memory](../bugs/hole-in-mapped-file-fills-memory.md).

**Only read.** Another process's change is missed by the watch if it falls within one of the program's own changes to that file, or in the same tick of the
file's clock.

## The watch and clean pages

**Broke, and fixed.** [An overwritten program](../bugs/overwritten-program-changes-in-mid-run.md), which was new with clean pages. [Many readers](../bugs/private-mapping-misses-writes-among-many-readers.md),
[a first thread in `vfork`](../bugs/mapping-is-stale-while-first-thread-is-in-vfork.md) and [a collapsed range](../bugs/private-stores-outlive-a-collapse.md). **Open:** `long-write-fills-writable-mapping`.

**Held.** Fifteen mappings against a model: private and shared, of named, deleted, replaced and closed files and of memfds, and a deleted library. They were written, truncated,
moved, patched under `mprotect` and read by forked children, through three killed workers and a resume on more nodes, with and without eviction. Sleeps and waits were not cut short while another
process kept writing to a mapped file. LMDB ran with four readers on three nodes, with and without `MDB_WRITEMAP`.

**Only read.** An evicted page of an input that another machine has
deleted from NFS cannot be read again, which halts the job. No file server was tried.

## Kept code, and dropping among many readers

**Broke, and fixed.** [Unread pages of an overwritten program](../bugs/overwritten-program-supplies-unread-pages.md). **Fixed later:** `overwritten-library-is-half-old`. Both are older than clean pages.

**Held.** A program, a library and a mapped input were each overwritten or replaced, before and after a checkpoint, and a worker was killed. No answer was worse than before clean pages.

**Only read.** A reused buffer is filled whole, and is only ever compared, to decide on a split. `drop_copies` drops no page that eviction could not, and a sharer that defers takes the path of one whose
copy has gone. It runs only when a privately mapped file changes or is suspected to have, or when `mremap` moves such a mapping. The simulator does not model it.
An adopted program is guarded against overwriting only after its first recovery, and a script's interpreter is not. A job that loses a node before its first checkpoint starts again with the program as it then is.

Twelve threads stored to a private mapping, and moved others, while its file was written, with checkpoints, eviction and migration. No store was lost. That found [a split page](../bugs/split-page-stops-following-its-file.md).

## The overwritten program, and split pages

**Broke, and fixed.** [A mapped script](../bugs/edited-mapped-script-halts-job.md) could not be edited. `--split-at-random` still made a page stop following its file. By reading, so could a split ahead of a striding thread.

**Held.** No job halted, through checkpoints and a killed worker, when its program was replaced by renaming, moved, deleted, linked, touched, rewritten with the same bytes, made execute-only
for a user who is not root, copied up in overlayfs, or left by `execve`. Nor did one whose script was edited, or one that was resumed on a copy. A sparse program of 2 GiB recovered within 3 s.

**Only read.** A program that has been moved is unguarded after the next recovery. If the program cannot be read when its times have changed, the job halts as if it had been overwritten.

**Changed tests.** `overwritten-program-changes-in-mid-run` had come to end at the halt. It now overwrites a library too, and fails if code that has been read is not kept.

**Held later.** Four threads strode through a private mapping, and stored to three quarters of its pages. No store was lost, and just the other pages followed the file, also with `--split-at-random`.

## The hashes of libraries

**Held,** with no false halt: a library rewritten between `dlclose` and `dlopen` by `write`, `sendfile`, `cp`, `dd` and `cc`. So did the job's own writes, copies, truncations and holes under a private mapping of one,
and another process's appending to it, copying the same bytes over it, touching, renaming and deleting it. After a halt, the job resumes once the old library is back.

**Weak spots.** `overwritten-library-is-mixed-if-mapped-twice` is open. A checkpoint that was taken after the overwrite cannot be resumed, with either library. No file server was tried.
