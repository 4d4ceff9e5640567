# `parents-directory-is-stale-in-a-container`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** The program changes its directory, and a command writes to /proc/$PPID/cwd/result. That overwrites a file in the directory where the job began. The status is 0, with no warning.

**Cause.** crates/origin/src/files/table.rs:67 ignores the failure of `unshare` at crates/sys/src/process/first_thread.rs:95. Read, and the control confirms it.

**Fix.** The launcher's working thread is started apart from the first, by a `clone` without `CLONE_FS`. Nothing calls `unshare` for it any more.

**Test.** `tests/bugs/cases/parents-directory-is-stale-in-a-container`.
