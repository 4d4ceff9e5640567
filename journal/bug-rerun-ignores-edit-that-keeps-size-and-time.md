# An early edit that kept size and time went unnoticed

**Showed.** An input was edited before the first checkpoint, and given its old time. The same command gave the old answer.

**Cause.** It was first hashed by that checkpoint.

**Fix.** In a job with a directory it is hashed when it is first opened. Its time of change was tried first, but others' hard links move that too. If the program has taken an `fcntl` lock, its own descriptor is used, since closing another would release the lock. What only its children read then has no hash.

**Test.** `tests/bugs/cases/rerun-ignores-edit-that-keeps-size-and-time`.

**Cost.** The first `open` of an input of up to 256 MiB waits until all of it has been read.
