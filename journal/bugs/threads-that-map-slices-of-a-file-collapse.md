# `threads-that-map-slices-of-a-file-collapse`

**Found by** a test of the core at size.

**Showed.** 1,024 threads each map 64 KiB of the input to read, hash it for a millisecond and unmap it. Natively 4,096 such tasks take 4 to 7 s on four busy cores. With default options, no fault and a heap of a few MB, 560 to 800 are done after 35 s. One node is no better. With `--placement spread` 256 threads collapse too, and so they do with MAP_SHARED. Among mixed calls on mappings, a `join` waited 28 s for its checkpoint.

**Cause.** Every `mmap`, `munmap` and `mprotect` of a file takes one turn for the whole job, even a private one that is only read (crates/linux/src/memory/shared_files.rs:11). Each waiter is a thread of the launcher in `wait_until` (crates/origin/src/process/mod.rs:99), and `publish` (line 371) wakes all of them whenever the table changes. The launcher had 962 such threads, which had slept 190,000 times in 13 s. The rest is read: the holder can also wait for a core with the turn in hand, and waiters are served in no order.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/threads-that-map-slices-of-a-file-collapse`.
