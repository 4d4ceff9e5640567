# `socket-in-a-new-tmpdir-cannot-be-bound`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** In its second PBS submission a Python program starts multiprocessing.Manager(), which binds a socket in $TMPDIR. That gives ENOENT, and the program fails with 1. The same command would then start afresh.

**Cause.** Only crates/origin/src/files/resolve.rs:153 maps the old name. Nothing in crates/origin/src/files/sockets calls `scratch::to_present`. Only read.

**Fix.** `bind` gives the kernel the present name. Connections already went through the map. `getsockname` shows the present name, which works too.

**Test.** `tests/bugs/cases/socket-in-a-new-tmpdir-cannot-be-bound`.
