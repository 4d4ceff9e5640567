# `checkpoint-waits-for-ever-behind-its-own-disk`

**Found by** a model, while testing the fix of `checkpoint-fails-behind-a-busy-disk` against a drive that is really stuck.

**Showed.** The drive of both stores sticks, so neither can be left out. `checkpoint` waits for as long as that lasts, and says nothing.

**Cause.** A worker writes to its own node's disk directly, and had no deadline there. It never came to hear that the other copy was late.

**Fix.** It has the same deadline as for a transfer: 60 s from the disk's last progress. The order then fails after about 80 s in all, and the job goes on.

**Test.** `tests/bugs/cases/checkpoint-waits-for-ever-behind-its-own-disk`.
