# Bytes left in a dead reader's pipe were lost

**Showed.** A reader took 1,000 bytes and died. `resume` left out what had been waiting in its pipe, with status 0.

**Cause.** A byte was forgotten as soon as it had been written.

**Fix.** The spool and each checkpoint keep what is still in the pipe. If the reader has gone, at a write or a stop, that is read back. If it is just what we wrote last, it no longer counts as released.

**Test.** `tests/bugs/cases/bytes-left-in-a-dead-readers-pipe-are-lost`.

**Cost.** A checkpoint holds up to one pipe's worth more.
