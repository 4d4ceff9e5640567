# `long-write-is-overwritten-after-seek-to-end`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** four threads add records of 1.5 MiB to one descriptor, each by `lseek(fd, 0, SEEK_END)` and one `write`, with no lock. On Linux the offset is always at the end, so all 80 records are there. Here every write reports its full count, but records overwrite each other, and the file is short. The status is 0. It takes one node, no option and no fault.

**Cause.** crates/origin/src/files/write.rs:50. A write of over 1 MiB moves the offset past its whole length, and then fills that in one call for each MiB. Meanwhile the file is shorter than the offset, and other calls on the description are served. `SEEK_END` moves the offset back into the claimed range, and the next write lands there. By reading; the control, just under that size, bears it out.

**Fix.** A read, write or seek takes a turn at its description's offset, and a write at the bytes that it changes (`origin/src/files/loans/turns.rs`). A long transfer keeps its turn until its last message, and no loan is out meanwhile. To make each one real call instead was rejected: a thousand threads could then need 2 GB each of the launcher's memory.

**Test.** `tests/bugs/cases/long-write-is-overwritten-after-seek-to-end`.

**Cost.** Long transfers at one offset, or to the same bytes, no longer overlap. They do not on Linux either.
