# An early edit that kept size and time went unnoticed

**Showed.** An input was edited before the first checkpoint, and given its old time. The same command gave the old answer.

**Cause.** It was first hashed by that checkpoint.

**Fix.** In a job with a directory, hashing begins when it is first opened. If its time of change moves before that is done, the same command is refused.

**Test.** `tests/bugs/cases/rerun-ignores-edit-that-keeps-size-and-time`.

**Cost.** The first `open` of an input of up to 16 MiB waits until all of it has been read.
