# `rerun-ignores-a-name-that-the-job-claimed-and-freed`

**Found by** `scripts/campaign-reruns`, with seed 41090655.

**Showed.** A job makes a file with `O_EXCL`, and removes it. During a stop, a file gets that name. A new run would find it taken, but the same command goes on, with status 0.

**Cause.** A removal was noted only for a file that the job had not made.

**Fix.** A checkpoint lists the first 4,096 files that the job has made by a call that fails if they exist, and then removed. The same command is refused if one is there.

**Cost.** So it is while another process holds a lock of that kind, which the job has had. A requeue and `resume` go on.

**Test.** `tests/bugs/cases/rerun-ignores-a-name-that-the-job-claimed-and-freed`.
