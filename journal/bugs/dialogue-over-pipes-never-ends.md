# `dialogue-over-pipes-never-ends`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** A script sends the job a line and waits for its answer, over pipes. That works on two nodes. One is killed. The next answer never comes, and each side waits for the other. `status` says "running", with no stall. The only warning is that no checkpoint was made.

**Cause.** Piped output is held until a commit, and crates/launcher/src/epoch/rounds/take.rs:49 allows none on one machine. Nothing notices that the program waits for input while its output is held. Read, and confirmed by that warning.

**Open.** Releasing the output after 15 s without input was built, and taken out, since it [cost a job with a slow writer its checkpoint](slow-input-costs-a-job-its-checkpoint.md). Doing so only if one process has the far ends of both pipes has not been tried.

**Test.** `tests/bugs/cases/dialogue-over-pipes-never-ends`.
