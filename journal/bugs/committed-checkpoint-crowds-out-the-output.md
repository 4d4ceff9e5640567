# A committed checkpoint left no room for the output

**Showed.** The disk had room for the output or for a checkpoint. The program's writes failed, and it exited 0 with its output cut short.

**Cause.** The program was told `ENOSPC`, which without us it would never have seen.

**Fix.** The job halts, and goes on from that checkpoint once there is room. To delete the checkpoint instead would undo a confirmation.

**Test.** `tests/bugs/cases/committed-checkpoint-crowds-out-the-output`.

**Cost.** See [the checkpoint that filled the disk](checkpoint-fills-disk-under-the-program.md).
