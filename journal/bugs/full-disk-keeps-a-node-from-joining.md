# `full-disk-keeps-a-node-from-joining`

**Found by** the promise check, once its drives could stay full.

**Showed.** One disk of three was full, and another node was lost. It came back, but each `join` failed with "its disk is full", and no checkpoint was made again.

**Cause.** A node joins at a checkpoint. The newcomer's store was borrowed for that only if the job was down to one machine.

**Fix.** It is also borrowed if a disk has been too full since the last commit, and then takes the second copies. With mirrors it is not.

**Cost.** None.

**Test.** `tests/bugs/cases/full-disk-keeps-a-node-from-joining`.
