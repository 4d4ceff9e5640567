# An overwritten program supplied the pages that had not been read

**Showed.** A new build was copied over the running program. Pages that the job had not yet read came from the new build, and after a recovery so did the unchanged
pages of its data. It ended with status 0.

**Cause.** Linux refuses to write to a running program, but the kernel does not know that this file is one.

**Fix.** The origin hashes the program when it is loaded or restored. After each read of its pages, and at each cut, it looks at the file's size and times. If they
have changed and so has the hash, the job halts. It can be resumed once the old program is back.

**Test.** `tests/bugs/cases/overwritten-program-supplies-unread-pages`.

**Cost.** One more hash of the program for each start and recovery. A job halts at its next checkpoint even if it would have needed no more of the file.
