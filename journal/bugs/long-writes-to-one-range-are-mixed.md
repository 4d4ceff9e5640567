# `long-writes-to-one-range-are-mixed`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** two threads each write 4 MiB over the same range of a file, by one `pwrite`. The file should hold one or the other. It often has some MiB of each, with status 0. It takes one node and no option. `long-writes-to-mapped-file-are-mixed` was mended only for files that are mapped.

**Cause.** crates/origin/src/files/write.rs:112-119 writes each MiB as it comes, and nothing keeps another writer of that file out between them. By reading.

**Fix.** A read, write or seek takes a turn at its description's offset, and a write at the bytes that it changes (`origin/src/files/loans/turns.rs`). A long transfer keeps its turn until its last message, and no loan is out meanwhile. To make each one real call instead was rejected: a thousand threads could then need 2 GB each of the launcher's memory.

**Test.** `tests/bugs/cases/long-writes-to-one-range-are-mixed`.

**Cost.** Long transfers at one offset, or to the same bytes, no longer overlap. They do not on Linux either.
