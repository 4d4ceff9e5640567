# `shared-offset-read-skips-and-repeats-bytes`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** eight threads read one descriptor to its end, with no lock. Some ask for 1 MiB and some for 128 KiB. Each byte should be read once. Within some thousands of passes one block is read by nobody, and another twice: "0..131072 262144..1000000 868928..1000000". The status is 0. It takes one node, no option and no fault. If all ask for 2 MiB, a read in the middle of the file can come back short.

**Cause.** crates/origin/src/files/locate.rs:45-57 works out a length, moves the offset by it, and only then finds that the claim passes the end. It drops the claim, and read.rs:43-54 moves the offset back by a relative seek. Nothing keeps other calls out meanwhile. If two claims have passed the end, the first to be dropped leaves the offset in the middle of unread bytes. The next read starts there, and the second drop then winds back over bytes that were read. By reading; the ranges that come fit it exactly.

**Fix.** A read, write or seek takes a turn at its description's offset, and a write at the bytes that it changes (`origin/src/files/loans/turns.rs`). A long transfer keeps its turn until its last message, and no loan is out meanwhile. To make each one real call instead was rejected: a thousand threads could then need 2 GB each of the launcher's memory.

**Test.** `tests/bugs/cases/shared-offset-read-skips-and-repeats-bytes`.

**Cost.** Long transfers at one offset, or to the same bytes, no longer overlap. They do not on Linux either.
