# `own-umask-fails-every-create-in-a-container`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** The program sets its own umask. From then on every file that it makes fails with EPERM, and nothing names the cause. Natively, under the same filter, the file is made.

**Cause.** crates/origin/src/files/changes.rs:277 gives the program the error of the launcher's own `unshare` (crates/sys/src/descriptor.rs:113). Read, and the control confirms it.

**Fix.** The thread that takes the program's umask is started by a `clone` without `CLONE_FS`, as is the one that binds a Unix socket.

**Test.** `tests/bugs/cases/own-umask-fails-every-create-in-a-container`.
