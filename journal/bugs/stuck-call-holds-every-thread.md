# One stuck call held every thread

**Showed.** One thread wrote to a frozen disk. The next checkpoint stopped all the others, for as long as the disk was frozen.

**Cause.** A checkpoint waited without limit for each thread to stop, and then for what nodes had yet to write to lent files.

**Fix.** After 4 s of either the threads go on, and the checkpoint is tried again. A call that was late before is not waited for a second time.
Each wait in vain doubles the next, or a program whose calls are all slow would never have a checkpoint.

**Test.** `tests/bugs/cases/stuck-call-holds-every-thread`.

**Cost.** One new answer to the launcher. `checkpoint`, `drain` and `join` fail if one call lasts over 30 s, where they used to wait.
