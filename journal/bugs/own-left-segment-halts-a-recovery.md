# `own-left-segment-halts-a-recovery`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** a program ends and leaves a keyed segment, which is then copied to a real one. A node is lost during that copy. The job should go back to its checkpoint and finish. It halts, since "this machine has already" that key: the half-made copy is its own. That stays, at full size and with zeroes for the rest, for any later program to read. With FAIL=1 there is no fault: the program fails, its checkpoint is kept, and `resume` halts in the same way.

**Cause.** crates/linux/src/process/exit.rs, `leave`, makes the real segment before the end is committed, and no undo record names it. `reserve_keys` in crates/origin/src/epoch.rs then takes it for another's. Only read.

**Fix.** The segment is noted in the undo directory before it is made. A rollback removes it, unless another program has used it.

**Cost.** None.

**Test.** `tests/bugs/cases/own-left-segment-halts-a-recovery`.

Its first form watched for the segment, and raced the copy with its kill. It now holds the copy after the first piece, with a preloaded library, until the worker has gone. Its demands are the same. It showed the bug in 3 of 3 runs with the fix taken out.
