# `lease-fails-anothers-open`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A job keeps opening and reading a file. Another process opens it with O_WRONLY|O_NONBLOCK, as `truncate` does. Within a second or so an open fails with EAGAIN. Beside the native program none does.

**Cause.** crates/origin/src/files/stamp.rs:34 takes a read lease to learn whether the file has a writer (crates/sys/src/lease.rs:35). Read, and the error fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/lease-fails-anothers-open`.
