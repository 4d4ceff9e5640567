# `step-loses-a-line-just-after-the-quiet-look`

**Found by** a check of a record against the promises.

**Showed.** On tmpfs, a script runs `{ job & step & } >out`. A worker is killed. The step is quiet for the rollback's 200 ms, and writes a line before the `ftruncate`, which strace delays. The line is neither in the file nor set aside, and the status is 0.

**Cause.** `shorten_if_quiet` (crates/rollback/src/restore/shorten.rs:150) looks and then cuts. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/step-loses-a-line-just-after-the-quiet-look`.
