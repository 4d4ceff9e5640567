# `keyed-segment-ends-with-its-job`

**Found by** a model that fixed the bugs of processes.

**Showed.** A later program found zeroes under the key of a job's System V segment.

**Cause.** The segment was only the job's memory.

**Fix.** At the program's end, each segment that still has a key is copied to a real one.

**Cost.** A later job that wants that key halts until `ipcrm` has removed it, as after a native run. A segment that a child made, or that the program made before an `execve`, cannot be left, which halts the job.

**Test.** `tests/bugs/cases/keyed-segment-ends-with-its-job`.
