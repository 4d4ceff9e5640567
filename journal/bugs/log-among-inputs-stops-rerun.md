# A scheduler's log was taken for a new input

**Showed.** Slurm's logs were kept in a directory that the program lists, and the same command was refused.

**Cause.** Only the present launcher's own log was excused.

**Fix.** The refusal stays, since [nothing shows which names of a listing a program has used](../failures/same-command.md). It names the file and `tessellate resume`, which goes on. So does a requeue.

**Test.** `tests/bugs/cases/log-among-inputs-stops-rerun`.
