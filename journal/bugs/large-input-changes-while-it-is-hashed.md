# An early edit of a large input went unnoticed

**Showed.** A large input was edited just after the program had opened it, and kept its size and time. The same command gave the old answer.

**Cause.** Only its size and time were kept.

**Fix.** A hash stands for what the job read only if the file's time of change is the same from its first `open` to the hash's end. Otherwise the file is hashed again for the checkpoint, and the same command is refused.

**Test.** `tests/bugs/cases/large-input-changes-while-it-is-hashed`.
