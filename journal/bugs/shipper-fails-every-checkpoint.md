# `shipper-fails-every-checkpoint`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job puts results in an outbox. A shipper, which is a little behind, takes the oldest away every 20 ms. Every checkpoint fails with 'another process has removed it'. So a failure costs all the work, and all results are shipped again.

**Cause.** A save reaches each file by its name, long after the cut, and failed if one had gone.

**Fix.** The checkpoint does without it, as if it had gone just before the cut. It still fails if the job has had that file open since the cut, since a rollback would need it.

**Test.** `tests/bugs/cases/shipper-fails-every-checkpoint`.
