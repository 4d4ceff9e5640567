# Another process read zeroes after it was told that a file was done

**Showed.** A job filled a large mapped file and made a file `done`. The next step read zeroes.

**Cause.** A copy was saved only at `msync`, `munmap`, an unlock, a child's start and the exit.

**Fix.** The origin hands back any call that could tell another process of a store, and the thread first saves the copies (`linux/src/files/telling.rs`).
[The journal](../linux/sharing-mapped-files.md) has the cost.
