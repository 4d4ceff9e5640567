# `adopt-drops-the-limit-on-file-size`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A program is started under `ulimit -f`, and adopted from another shell. It then writes past the limit, with status 0 and no warning. Natively and under `run` it gets SIGXFSZ.

**Cause.** Only the launcher's own limit binds the job's writes. crates/adopt/src/lib.rs:113 and :129 heed only the limits on the stack and on descriptors. Read, and confirmed by the control.

**Fix.** `adopt` refuses a process whose limit on file size is not the command's own, and says to use the same `ulimit -f`.

**Test.** `tests/bugs/cases/adopt-drops-the-limit-on-file-size`.
