# Hashing an input dropped the program's lock

**Showed.** A lock that was taken while the file was being hashed was gone a moment later.

**Cause.** Closing any descriptor of a file releases the process's `fcntl` locks on it.

**Fix.** The threads that hash have a table of descriptors of their own (`undo/inputs/hasher.rs`).

**Test.** `tests/bugs/cases/hashing-an-input-drops-the-programs-lock`.
