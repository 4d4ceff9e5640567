# `free-in-a-bare-forks-child-zeroes-parents-heap`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** a program with one thread fills 30 MB from `malloc`, and forks with no atfork handlers: by `_Fork`, or by the bare system call. The child frees its copies of the blocks, and ends. The parent's blocks should be untouched. They now read as zeroes, with status 0 and no warning. One block of 10 MB is enough, and so are 10,000 of 4 KB.

**Cause.** the child is played in its parent's memory. Our allocator gives freed pages back by `prctl(PR_ADVISE_SPANS)`, and crates/linux/src/process/stand_in.rs:144-151 separates a child at `madvise`, but not at that call. So crates/worker/src/guest/machine.rs:104 discards the parent's pages, which the undo log does not have. The only guard is in the guest (crates/allocator/src/heap.rs:68), and it is set by an atfork handler (crates/allocator/src/thread.rs:182). By reading; `fork` and `--no-allocator` both cure it.

**Fix.** A played child is made separate before our allocator's call to discard, as it is before `madvise`. The allocator's own guard now only saves time.

**Cost.** A child of a bare fork that frees much memory pays for a separation.

**Test.** `tests/bugs/cases/free-in-a-bare-forks-child-zeroes-parents-heap`.
