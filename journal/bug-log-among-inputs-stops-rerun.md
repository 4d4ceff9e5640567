# A scheduler's log was taken for a new input

**Showed.** Slurm's logs were kept in a directory that the program lists, and the same command was refused.

**Cause.** Only the present launcher's own log was excused.

**Fix.** A name with a digit that ends in `.out`, `.err` or `.log` does not count, unless the job has read one with that ending there.

**Test.** `tests/bugs/cases/log-among-inputs-stops-rerun`.
