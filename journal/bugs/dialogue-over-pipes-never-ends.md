# `dialogue-over-pipes-never-ends`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** A script sends the job a line and waits for its answer, over pipes. That works on two nodes. One is killed. The next answer never comes, and each side waits for the other. `status` says "running", with no stall. The only warning is that no checkpoint was made.

**Cause.** Piped output is held until a commit, and crates/launcher/src/epoch/rounds/take.rs:49 allows none on one machine. Nothing notices that the program waits for input while its output is held. Read, and confirmed by that warning.

**Fix.** On one machine, after 15 s without input, the output is released if one process has the far ends of both pipes, or both are one socket. Otherwise the job says that its output is waiting for a second machine. To release it for any slow writer was tried first, and [cost a job its checkpoint](slow-input-costs-a-job-its-checkpoint.md).

**Test.** `tests/bugs/cases/dialogue-over-pipes-never-ends`.

**Cost.** After such a release the job cannot go on from a failure or a stop, until it has had another checkpoint.
