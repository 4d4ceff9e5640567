# Hashing an input dropped the program's lock

**Showed.** A lock that was taken while a checkpoint hashed the file was gone a moment later.

**Cause.** Closing any descriptor of a file releases the process's `fcntl` locks on it. Whether to hash was decided at the cut, before the
lock.

**Fix.** The lock call waits until the file has been hashed (`undo/busy.rs`), and no other is hashed after it.

**Test.** `tests/bugs/cases/hashing-an-input-drops-the-programs-lock`.

**Cost.** A program's first lock may wait for 256 MiB to be read.
