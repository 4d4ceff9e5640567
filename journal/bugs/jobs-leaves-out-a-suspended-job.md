# `jobs-leaves-out-a-suspended-job`

**Found by** a test of the operator's tools.

**Showed.** A job with a checkpoint is suspended, as by Ctrl-Z or `scontrol suspend`. `tessellate jobs` on its machine stands for 40 s, and then says "there is no running or stopped job", with status 0. `jobs --json` gives []. The job goes on when it is continued. A script that starts a pipeline, or clears the scratch space, when no job is listed would do so. Commands that look for "the only job" do not count it either.

**Cause.** crates/tessellate/src/jobs.rs:139 (`examine`) drops a directory whose `status` fails, and crates/launcher/src/client.rs:199 fails after 40 s if the launcher has its socket and does not answer. Read. The jobs are asked one after another, so each such job adds 40 s.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/jobs-leaves-out-a-suspended-job`.
