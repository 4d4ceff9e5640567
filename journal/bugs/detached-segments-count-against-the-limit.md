# `detached-segments-count-against-the-limit`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a program with its own RLIMIT_AS of 200 MiB attaches ten segments of 40 MiB, one at a time. Linux and the earlier build give all ten. Now the fifth `shmget` gets ENOMEM, and nothing is said.

**Cause.** crates/linux/src/memory/segments.rs maps a segment at `shmget` and keeps it, and `check` in limits.rs counts every region. Linux counts only what is attached. So it is with what `must_stay` keeps after a `munmap`: a keyed segment, even once it is removed, and by reading, memory that a child shares. Only read.

**Fix.** A segment is marked as uncounted while it is not attached, as is any mapping that stays after a `munmap`. `shmat` is held to the limit.

**Cost.** `shmat` and `shmdt` ask the mapping's authority.

**Test.** `tests/bugs/cases/detached-segments-count-against-the-limit`.
