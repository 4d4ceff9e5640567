# `job-starts-again-on-a-smaller-machine`

**Found by** a review of the limits that an epoch takes afresh.

**Showed.** A program that started again, after a failure before its first checkpoint, was told of fewer cores and less memory, and had its new launcher's `ulimit -n`.

**Cause.** Only a checkpoint said what machine the program had seen.

**Fix.** The job keeps its [allowance](lost-node-halves-the-limit-on-threads.md) in its record, from before the program starts. So a job that is resumed on fewer nodes shows its former cores, as one with a checkpoint always has.

**Test.** `tests/bugs/cases/job-starts-again-on-a-smaller-machine`.
