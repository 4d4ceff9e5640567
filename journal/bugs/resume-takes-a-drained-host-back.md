# `resume-takes-a-drained-host-back`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A job runs on three hosts through ssh. One is drained for maintenance. The job is stopped, and goes on with a plain `resume`. It should use the two hosts that it last had. It logs in to the drained host again, and makes it a member, for threads and copies. By reading, a drained standing node does stay out.

**Cause.** crates/launcher/src/pool/mod.rs:295 only adds to the hosts that the record keeps. It never takes out those that are no candidates any more. Read, and the outcome fits.

**Fix.** The record moves a host that is no longer a candidate to `former_hosts`.

**Test.** `tests/bugs/cases/resume-takes-a-drained-host-back`.
