# `resume-lowers-the-limit-on-descriptors`

**Found by** a review of the limits that an epoch takes afresh.

**Showed.** A job that began under `ulimit -n 2048` was resumed under 512. The program got `EMFILE` after 319 files of 600, made do with those, and ended with status 0.

**Cause.** The program's share was worked out from the present launcher's limit.

**Fix.** The job keeps its [allowance](lost-node-halves-the-limit-on-threads.md), and the share follows from that. A launcher that runs short sooner halts the job, and the call is made again when it is resumed.

**Test.** `tests/bugs/cases/resume-lowers-the-limit-on-descriptors`.
